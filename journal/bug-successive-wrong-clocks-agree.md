# R69: two bugs of clocks that the simulator had stopped reaching

**Found by** running `MergeWorkload` during `SuccessiveWrongClocks` again. It had been switched off after a failing seed, which left that phase without any load.
Two of 36 seeds with merges and that phase failed. With the fixes, 100 of 100 pass. Neither bug was shown on real processes.

## Cluster time follows three successive wrong clocks

**How it showed.** Among three radios, one clock after another was an hour ahead for 3 to 12 s. The third post's cluster time then jumped by that hour (`createWithMerges(312)`).

**Cause.** A step needed no wait if all readings agreed. A reading counts for 5 s, and both peers' last statuses were from the time of their wrong clocks.

**Fix.** A step without the wait also needs a peer whose cluster time agrees. A resumed post has such a peer, so its correction is as fast as before.

**Test.** `ClusterClockTest.followsAllClocksAtOnceOnlyIfAPeersClusterTimeAgrees`.

**Cost.** If every clock is stepped at the same moment, cluster time follows after 6.5 s. No byte changes.

## The correction of a fast clock hides a suspension

**How it showed.** A clock that was an hour ahead was corrected during a suspension of 12 s. The post stated a lag of 330 ms, and had lacked a version for 11 s (`createWithMerges(234)`).

**Cause.** `SuspensionDetector` looked only for a forward jump of the wall clock.

**Fix.** After a backward jump, all that the wall clock is still ahead of cluster time counts as lag until a peer answers.

**Test.** `SuspendedPostTest.correctionOfAFastClockHidesNoSuspension`.

**Cost.** A cut-off post whose fast clock is only partly corrected states the remainder as lag.

## The remainder of a correction (R75)

`SuspendedPostTest` had been allowed 250 ms less than the suspension. With the whole 17 s restored, seed 1 stated 16,990 ms. The first correction of cluster time can fall short,
and the detector dropped a remainder of under 1 s. It now counts that until a peer answers.
