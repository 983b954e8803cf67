# After a burst, every fast post left the logs because one source was late

**Found by** an attempt to reproduce K72 with `BusyShardBenchmark` (72 posts, 150,000 tracks, 200,000 reports/s, a warm-up of 12 s, seed 1).

**How it showed.** The saved-to-shown p99 was 11.7 s and then 9.6 s, against 1.0 s and 1.2 s with 0.2.0.

**Cause.** [The fix for narrow links](bug-narrow-link-never-compacts.md) changes to compacted streams when a shard's lag grows while
entries fill the link. It used a rate that falls slowly. The first load filled every link for 2 s, and the busy shard's standby needed
longer. The posts took its backlog for their own, although their links were half idle by then.

**Fix.** The link must also be full by a rate that falls as fast as it rises. The two figures are now 3.0 s and 1.1 s. The first is still
worse than with 0.2.0, and its cause was not traced.

**Wrong step.** Using only the new rate reset the measurement at each gap on a narrow link, whose lag then peaked at 13.7 s.

**Test.** `LogRatesTest.followerKeepsTheLogsOfALateSourceAfterABurst`.

**Cost.** None was seen in the narrow-link tests of `LagLimitTest`.
