# FS2: the latency in a partition included the next outage of the console's post

**Found by** a full-size run with a jammer that moves every 35 s. `partition_submit_to_shown_p99_ms` was 42 s, although no shard stalled for over 3.6 s.

**Cause.** The defect was in the lab. The figure counted each report that was sent until the partition's end. If the jammer then moved to the console's post, the
reports of the last second were shown only after that post's outage. They are about 4% of a window of 25 s, so they decided the p99. Every other latency exempts a post during its own fault.

**Fix.** A report's clock stops at the start of that outage. The first fix omitted the report instead, however long it had already waited, which hid the slowest
reports. An independent review found that (RW7), and `latencyInAPartitionCountsTheWaitBeforeTheNextOutage` now tests it.

**Test.** `HistoryCheckerTest.latencyInAPartitionOmitsTheOutageOfThePostThatIsCutOffNext` measured 36.7 s, and now 0.8 s. A simulated `area-jamming` at 1% of its load has 2.4 s. The full-size run was not repeated.
Its radio's p99 of 11.5 s belongs to [the busy radio's lag](bug-busy-radio-lags.md).

**Cost.** None.
