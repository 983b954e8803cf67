# A shard stalls while a radio becomes its standby after a loss

The rest of N60. Found by the independent test of the operator's tools. Fixed.

**How it shows.** With two satellite posts, a radio and 60,000 tracks, the loss of one satellite post stops all saving for 16 s.

**Cause.** The radio is the only possible standby, and nothing counts as saved before it has the whole shard. At 8 bytes a track,
60,000 tracks take 15 s at 256 kbit/s.

**Fix.** The radio builds the shard from its replica. The proposer asks up to which time that replica is complete, and sends the states
that were saved later, with a digest of the whole shard (`ReplicaCoverage`, `ReplicaChanges`). If the digest differs, the whole shard
follows as before. The radio still syncs all of it before anything is saved. The radio's watermark alone was too coarse, because a stream
announces it only every 5 s.

That left 11 s in the simulator, because the link was full of other data. The last log entries now go to a radio only if another
follower exists, and an owner sends a radio ten batches a second, as a radio owner does.

**Test.** `StallLimitTest.radioBecomesTheOnlyStandbyAfterACrash`: 4.3 s with 60,000 tracks and 3,000 reports a second.

**Cost.** A report of a shard with a radio standby waits up to 100 ms for its batch.

**Limit.** The stall grows with the states that the radio lacks. A radio that is far behind, because the load exceeds its link, still needs
up to the 15 s, and cannot carry that load as a standby either.

## Again with replica groups

The test took 7.0 s with [replica groups](replica-groups.md). The first guess was the size of the copy. A trace showed that every shard
saved again after 4.1 s. The 10,000 reports that had waited then took the radio's link in their order of arrival, shard after shard, so
for 3 s more each was saved after its deadline. Releasing them only while the link's queue was empty changed nothing.

`RequestQueue` now releases the newest first, and half as many again in each batch interval. The test passes.
