# TAK protobuf on TCP was discarded without a count

**Found by** the second independent test of the connectors.

**How it showed.** Fifty protobuf frames left the feed's counters empty.

**Cause.** The check followed the framer, which yields nothing without `</event>`.

**Fix.** `ProtobufDetector` counts a connection by its first byte.

**Test.** `FeedServerTest.protobufStreamIsCounted`.

**Cost.** None.
