# A shard stalls while a radio becomes its standby after a loss

The rest of N60. Found by the independent test of the operator's tools. Open.

**How it shows.** With two satellite posts, a radio and 60,000 tracks, the loss of one satellite post stops all saving for 16 s.

**Cause.** The radio is the only possible standby, and nothing counts as saved before it has the whole shard. At 8 bytes a track,
60,000 tracks take 15 s at 256 kbit/s.

**Attempts.** Planned moves now [copy the shard first](bug-move-to-radio-stops-shard.md), but a loss gives no notice. The radio's replica
is compacted, so it corresponds to no position of the log, which a `SnapshotReference` needs. A comparison track by track would save
the tracks that did not change in the last seconds. It was not built.

**Test.** `StallLimitTest.radioBecomesTheOnlyStandbyAfterACrash`, an expected failure.

**At shutdown.** An independent test of the precopy found the same stall after SIGTERM: the copy can outlast `shutdown_drain_seconds`,
and the shards that remain then wait as after a loss. `admin drain-post` before the stop waits for the whole copy.
