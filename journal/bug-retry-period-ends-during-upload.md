# `feed`'s retry period ended during the first attempt

**Found by** the independent test of the second fixes to `feed`.

**How it showed.** At 256 kbit/s, 1,320 of 8,000 reports that a 10 s outage refused were never retried.

**Cause.** The period started before a batch's upload, which took longer.

**Fix.** It starts after the first attempt.

**Test.** `FeedRunTest.retryPeriodStartsAfterTheFirstAttempt`.

**Cost.** None.
