# One unreachable pair throttled `feed`'s other reports

**Found by** the independent test of the fixes to `feed`.

**How it showed.** With 5% of the rows unreachable, `feed` still ran after 50 s, where 0.2.0 ended after 25 s.

**Cause.** The fix for slow links made each batch of 16 reports wait for its own retries, and took that wait for a slow
link.

**Fix.** A batch has up to 4,000 reports again, and only its single calls are limited and timed.

**Test.** `FeedRunTest.retriesDoNotHoldBackOtherTracksPerRequest`.

**Cost.** None.
