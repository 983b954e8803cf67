# Each side of a partition filled the whole limit (OT8)

Found by an independent test of the operator's tools.

**How it showed.** A site of two posts and the two other posts each saved 124,000 tracks while they were apart. With 256 MiB, posts ended within 7 s of the link's return, and again after their restart.

**Cause.** An owner subtracted only its own replica from the capacity, so each side spent all that was free. It also stopped counting the hidden facts of an unreachable owner that had no successor.

**Fix.** `CapacityShares` reserves for each unobserved shard its last weight and an equal part of what was free then. A shard is unobserved once its replica is 3 s old and its owner
is unreachable, or this post has no quorum, and until the replica has caught up. The rest is scaled to the whole picture, so that a source's share and the reserve of the alerts are divided too.
A process that has never observed a shard assumes an equal part of the whole capacity, so a restart does not renew its side's part.

**Rejected.**

- Each side gets its shards' part of the whole capacity. That needs no state, but refuses a side that already holds more, however much is free, and three sides can still exceed the limit.
- Every shard whose replica lags counts as unobserved. An overloaded owner in a large cluster would then refuse new tracks.
- A post discards what exceeds its heap. It can become the only member of any shard, so that would lose saved data.

**Tests.** `CapacitySharesTest` and `SiteTest.bothSidesOfAPartitionTogetherStayWithinTheSmallestHeap`.

**Cost.** A side's new tracks are refused once its part is used, even if the other side adds none.

**Limits.** What both sides add in the first 3 s is bounded only by the free capacity. After a restart within a partition, a side that held less than its shards' part of the
picture can take up to that part of the whole capacity. Posts know a peer's heap only from its announcement, so a cluster that has restarted without its smallest post can outgrow that one.
