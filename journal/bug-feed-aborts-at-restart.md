# `feed` aborted when its only post restarted

**Found by** an independent test of the clients and connectors.

**How it showed.** With `--retry-seconds 120`, a restart of 2 s ended the run after 56 of 200 reports, and the summary
omitted those in doubt.

**Cause.** Only results were retried. A connection error ended the run.

**Fix.** Once a post has answered, errors that are not permanent are retried for the same period. A run that still
aborts counts its unknown results.

**Test.** `FeedRunTest.postThatRestartsIsRetried`.

**Cost.** None.
