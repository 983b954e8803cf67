# An alert without a fix got its tombstone's time

**Found by** the second independent test of the fixes.

**How it showed.** An emergency at 0, 0 on an expired track was saved and expired within seconds. On a dropped track, an
older cancellation removed it.

**Cause.** The alert took the tombstone's observation, and its own time and end were derived from that.

**Fix.** They are derived from the original report.

**Test.** `RequestOrderTest.alertWithoutAFixKeepsItsOwnTimeAtATombstone`.

**Cost.** None.
