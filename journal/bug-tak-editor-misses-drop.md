# A TAK client got no forced delete for another's track that it had reported

**Found by** the second independent test of the clients and connectors.

**How it showed.** After a superseded report the client got no delete, and after a manual move only a stale mark.

**Cause.** `TakSession` withheld every state older than a superseded report, and took every client with a report for the
track's author.

**Fix.** A report that did not set the position withholds no older state. The author is the source of the type, or a
device whose automatic reports move the track.

**Test.** `TakSessionTest.clientThatMovedOrFailedToReportAnothersMarkerGetsAForcedDelete`.

**Cost.** None.
