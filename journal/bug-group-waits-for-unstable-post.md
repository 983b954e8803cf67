# Groups stayed on two disks while they waited for an unstable post

CO5. Found by the independent test of the core of 0.4.0. Fixed.

**Cause.** A failure domain outweighs stability in the plan, but a move adds only a stable post. That took up to 128 s.

**Fix.** A group that lacks a member takes the best of the stable posts. The plan moves the role once the preferred post is stable. If no post is stable, the group still waits, because each outage of a member stops its shard.

**Test.** `GroupRepairTest.groupsDoNotWaitForTheUnstablePostOfAnotherFailureDomain`.

**Cost.** One more copy of such a shard.
