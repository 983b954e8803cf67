# Shards stop if a post stays down during the upgrade (a documented limit)

**Found by** the independent test of the operator's tools.

**How it showed.** Four posts of 0.2.0 were stopped in turn with SIGTERM, and the first three were started with 0.3.0.
Every shard stopped, because the handoffs had made the last two posts its pair.

**Cause.** One member's disk resumes a shard only with [the record of a clean
stop](bug-planned-stop-needs-both-disks.md), which 0.2.0 does not write.

**Tried.** We looked for other evidence of a clean stop in the data of 0.2.0. Its stop appends only the picture's last
changes, in the same records that it appends every 250 ms, and none if nothing has changed. The disk therefore equals a
copy of a running post's. Trusting such a disk [loses saved updates in the model](bug-crash-without-partner.md), and the
other posts' replicas are no proof, because the last two posts keep saving after the others have stopped.

**Remedy.** Start the missing post, or run `force-recover`, which loses nothing if the other member's disk is current.

**Why it is no longer a known issue.** The expected failure required a post to resume from a disk that it cannot tell from an old copy, while
`copyFromBeforeCleanStopDoesNotResumeShard` forbids that for the same input. No code can pass both, and the second protects saved updates. The
behaviour has not changed. The guarantees and the changelog state it.

**Test.** `RestartWithoutPartnerTest.diskOfEarlierReleaseResumesShardOnCommandWithoutLoss` requires that the shard waits, and that the remedy loses nothing.
