# N17: old tracks looked fresh after a system suspend

- **Found by:** an independent code review.
- **Symptom:** A cut-off post that was suspended for 40 s gave a 46 s old track an age of 6 s, and discarded its own
  contacts as dated in the future.
- **Cause:** `System.nanoTime` stops during a suspend, and without peers cluster time runs on it.
- **Fix:** `SystemClock` compares it with `/proc/uptime` every 50 ms, and adds the suspended time.
- **Remains:** The correction can come up to 50 ms after the resume. A virtual machine whose uptime stops too is
  corrected only by its peers. The simulator checks that
  case. No real suspend was tested.
- **A stopped uptime:** In six simulated suspensions of 17 s under load, peers corrected the cluster time within 0.25 to 3.5 s. Until then the post
  cannot know its lag: a jump of its wall clock looks like an administrator's step, and queued datagrams look new. Afterwards one still stated 13.0 s while it
  had lacked a version for 15.8 s. The correction moved the as-of times back, but two other monotonic times stayed, and both now follow it.
  - The lag was limited by the process's age, which was those 13.0 s.
  - A first standby's last confirmation made its shards current again. This was the first guess. It was not the cause of that run, but its own test fails in four of four seeds without the change.
- **Also fixed:** In one of those runs, a report was shown, and its repetition after the suspension was answered `superseded`. That answer is
  in doubt after the deadline, but the deadline ran on the stopped clock. The wall clock now counts too, and the answer is `unknown`.
- **Tests:** `SystemClockTest` and `SuspendedPostTest`.
- **Cost:** A post needs `/proc/uptime`.

## R87: fixed in 0.5.0, unless both clocks stop

`SuspensionDetector` adds a forward jump of the wall clock to every stated lag, until cluster time has followed it or a peer has echoed a later
datagram. A step towards cluster time does not count. Moving the as-of times back was rejected, because queued datagrams advance them again.

`SuspendedPostTest.jumpOfTheWallClockCountsAsLagUntilAPeerAnswers` runs a suspension and a step, and the class no longer tolerates a violation of
`LagIsReported`. If both clocks stop, a suspension of a cut-off post gives the same inputs as none.

The cost is that a wrong forward step states that lag for about a round trip, or at a cut-off post until it is reconnected.
