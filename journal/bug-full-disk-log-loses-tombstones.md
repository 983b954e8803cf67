# A log that was fetched from a full disk lost its expired tracks

**Found by** an independent test of the fixes.

**How it showed.** After a cold start with one full disk, 15 of 30 expired vessels returned without their `hostile`
amendment.

**Cause.** `ReplicaMerge` omitted expired states from the holder's log, as it does from a replica.

**Fix.** It keeps all of that log.

**Test.** `FullDiskStartTest.logOfAFullDiskKeepsTheAmendmentOfAnExpiredTrack`.

**Cost.** None.
