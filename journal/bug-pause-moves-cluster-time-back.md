# A pause of a starting post moved its cluster time back

- **Found by:** a sweep of 10,000 simulator seeds (`LagIsReported`, seeds 4093 and 6294).
- **Symptom:** A post that was paused just after its start had a cluster time up to 1.9 s behind for some seconds, and stated
  a lag that was 0.3 to 0.4 s too low.
- **Cause:** A status that waited in the socket understates the peer's clocks, so it may only advance the held reading. A
  starting post holds none, and took the waiting statuses of all peers as they were. They outvoted its own correct clock.
- **Fix:** While every status of a peer has followed a pause of at least 250 ms, a reading that is behind the post's own cluster
  time by no more than that pause counts as equal to it. Any other reading is used as before, so verification takes no longer.
- **Cost:** If the paused post's own clock is fast by less than the pause, it is corrected only by the next statuses, some 2 to 4 s later.
- **Test:** `WrongClocksTest.pauseBeforeFirstClockReadingsDoesNotMoveClusterTimeBack` and
  `SimulationTest.lagIsReportedAfterPausesOfAStartingPost`.
