# The simulator did not accept that an alert without a fix supersedes a drop

- **Found by:** a sweep of 10,000 simulator seeds (`SingleValuePerVersion`, seed 5453).
- **Symptom:** A drop was answered `superseded` by a version whose position was 3.7 s later than the drop, and whose alert was 15 s later.
- **Cause:** The invariant was wrong. A later alert supersedes a drop ([order of requests](../docs/tracks.md)), but the invariant
  knew an alert's time only from its position, which an alert without a fix does not move.
- **Fix:** It also accepts a version whose alert is more than 5 s later than the drop. That is the documented rule, with the bound
  that it already applies to reports. A drop within 5 s before the alert, or after it, must still not be superseded by it.
- **Test:** `SimulationTest.alertWithoutFixSupersedesAnEarlierDrop`.
