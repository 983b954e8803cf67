# `feed` saved almost nothing over a slow link

**Found by** the second independent test of the connectors.

**How it showed.** Through 256 kbit/s to its post, `feed` saved 17 of 5,000 reports.

**Cause.** It sent 16 requests of up to 4,000 reports at once. Their upload exceeded the client's 8 s, and so did every
retry.

**Fix.** `BatchLimit` starts each queue's calls at 16 reports, and scales them toward a duration of 5 s.

**Test.** `FeedRunTest.firstRequestsFitASlowLink` and `BatchLimitTest`.

**Cost.** A large file needs eight round trips to reach the full request size.
