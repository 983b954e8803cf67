# Two posts that start with a slow clock can show a dropped track again

Found by simulator seed 705012. Open.

**How it shows.** A forced roster had left two posts. One got an old copy of its disk, both crashed, and that one started with its clock 166 s behind, which was
23 expiry times. It then showed version 10 of a track that had been dropped at version 37.

**Probable cause.** A post retains a state that a forced recovery can have lost (`ShownPicture`). The track's tombstone had been collected, so only the age of the stored state could tell that it had ended. Two posts that disagree take the earlier clock as
cluster time, by which that state was recent. `CatchUpTracker` waits only while the time is unverified, and the earlier of two clocks does not count as that. This was read from the trace and the code, and not confirmed by a fix.

**Reach.** With the default expiry, the clock must be behind by over half an hour. The [guarantees](../docs/guarantees.md#what-does-not-hold) exclude a wrong clock at the start
of two posts, but a dropped track should not return even then. Withholding such states until two clocks agree is one option, but they may never agree.

**Test.** `WrongClocksTest.oldDiskRevivesNoTrackWhenTwoPostsStartWithASlowClock` runs that seed, and is an expected failure. A change of the protocol's timing can make the seed miss the case.

## R8: fixed in 0.5.0

The cause above was right: the seed passes with this change, and failed without it. Each disk records the cluster time of its picture. A clock that
precedes that time is the wrong one, so the post takes the other clock, and its peer follows. A clock that is slow by less than the outage is
not refuted, but by it every tombstone that was collected before the outage is still old enough.

`WrongClocksTest.slowClockOfTwoIsRefutedByTheStoredTime` covers either post. There is no cost.
