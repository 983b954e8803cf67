# One unreachable shard delayed the other reports of `feed` by 30 s (NC9)

**Found by** an independent test of the clients.

**How it showed.** With 13 of 200 tracks unreachable, 97 of the others were shown over 10 s late, and `feed` printed nothing.

**Cause.** Each of 16 queues retried its batch for `--retry-seconds` before it took the next.

**Fix.** `RequestQueue` orders requests by track, and a second thread serves the tracks whose last request failed. One
request per track tests for a recovery, which returns the track to the first thread. A request's retry period includes
its wait behind the track's failing requests, so the backlog holds at most that period's input. The first retry for each
reason is printed.

Queues by shard were rejected, because a merge sends an alias's requests to another shard. Retries on the same thread
were rejected, because an unknown result takes the client several attempts.

**Test.** `FeedRunTest.failingTracksDelayNoOtherTrackAndKeepTheirOrder`.

**Cost.** 16 more threads, and up to 256,000 more waiting requests. Beyond those, the input waits as before.
