# `feed` did not retry unknown reports (N41)

**Found by** the independent test of the connectors.

**How it showed.** While its post was cut off for 20 s, `feed --retry-seconds 120` gave up 11 reports as `unknown`.

**Cause.** `OrderedSubmitter` retried only refusals.

**Fix.** It also retries `unknown` until the deadline. Such a request stays `unknown` after a refusal, and the summary
names the first one.

**Test.** `FeedRunTest.unknownResultIsRetriedBeyondTheClientsAttempts`.

**Cost.** None.
