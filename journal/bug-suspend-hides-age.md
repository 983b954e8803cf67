# N17: old tracks looked fresh after a system suspend

- **Found by:** an independent code review.
- **Symptom:** A cut-off post that was suspended for 40 s gave a 46 s old track an age of 6 s, and discarded its own
  contacts as dated in the future.
- **Cause:** `System.nanoTime` stops during a suspend, and without peers cluster time runs on it.
- **Fix:** `SystemClock` compares it with `/proc/uptime` every 50 ms, and adds the suspended time.
- **Remains:** The correction can come up to 50 ms after the resume. A virtual machine whose uptime stops too is
  corrected only by its peers. The simulator checks that
  case. No real suspend was tested.
- **Still open:** These are simulated suspensions of 17 s under load, in which the uptime stops.
  - In six runs, peers corrected the cluster time within 0.25 to 3.5 s. Until then the post cannot know its lag. Afterwards it
    can, but one stated 13.0 s while it had lacked a version for 15.8 s. The cause was not traced.
- **Also fixed:** In one of those runs, a report was shown, and its repetition after the suspension was answered `superseded`. That answer is
  in doubt after the deadline, but the deadline ran on the stopped clock. The wall clock now counts too, and the answer is `unknown`.
- **Tests:** `SystemClockTest`. `SuspendedPostTest` has the expected failure.
- **Cost:** A post needs `/proc/uptime`.
