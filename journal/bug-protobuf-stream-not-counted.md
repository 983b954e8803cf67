# TAK protobuf on TCP was discarded without a count

**Found by** the second independent test of the connectors.

**How it showed.** Fifty protobuf frames left the feed's counters empty.

**Cause.** The check followed the framer, which yields nothing without `</event>`.

**Fix.** `ProtobufDetector` counts a connection by its first byte.

Since 0.4.0 such a stream is [read](tak-protobuf.md), and the detector is gone.

**Test.** `FeedServerTest.protobufStreamIsRead`.

**Cost.** None.
