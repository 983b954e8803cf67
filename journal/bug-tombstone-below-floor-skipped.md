# A returning post showed an expired track for 5 s and stated a low lag

- **Found by:** a sweep of 10,000 simulator seeds (`LagIsReported`, seed 7482).
- **Symptom:** A post returned from an outage during which a track had expired and the pair had restarted from its disks. It showed
  its old state of that track for 5 s more, with a stated lag of 0.1 to 1.4 s.
- **Cause:** The tombstone was kept for the long validity of an earlier report, so other tracks had raised the version floor above it.
  A replica skipped every unknown state below the floor. A radio post thus became the standby without the tombstone, and the
  returning post skipped it in the log's snapshot too. It took the track for one that the new generation had lost, and retained it.
- **Fix:** A tombstone of a log's snapshot is added whatever the floor, unless it is past its retention or of an earlier generation.
- **Wrong guesses:** That retained states should count as lag, and that only the standby's step for omitted tombstones skipped it.
- **Test:** `SimulationTest.returningPostGetsATombstoneBelowTheVersionFloor`. Two scripted versions did not show the bug.
