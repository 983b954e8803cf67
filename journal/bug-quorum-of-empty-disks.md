# Shards resumed from an old log after a quorum had lost its disks

**Found by** an independent test of the fixes.

**How it showed.** One post of three was down. The other two saved updates, and then restarted with damaged data
directories. 14 of 22 shards resumed from the first post's old logs without `force-recover`.

**Cause.** The quorum had forgotten the later grants. `StateMerge.isQuorumRolledBack` needed one disk that was known to
be old, because a first boot has empty disks too, and a late post can hold their answers when it learns the first grants.

**Fix.** An empty disk counts as rolled back if its post or the requester knew a decision when it answered. A decision
needs a quorum of active voters, so at a first boot no quorum answers so. A post whose answers leave that open asks again.

**The same mistake elsewhere.** The simulator showed three more cases.

| Case | Fix |
| --- | --- |
| Four of five voters lost their disks, and granted epoch 1 again without the fifth. | `NAME.position` tells that a post has known a grant. Such a start is no first boot, so it waits for every voter. |
| A sole voter and its partner lost their disks. | A sole voter and one member count as a rolled-back quorum, and the members wait for that verdict. |
| A non-voter delivered a forgotten grant after the merge, and resumed from it. | The mark of the rollback also covers each grant to an earlier incarnation. |

**What remains.** Posts that have lost `NAME.position` too are identical to new ones; see [two old
disks](bug-two-old-disks.md).

**Tests.** `CopiedDisksTest.diskThatWasSwitchedOffDoesNotResumeBesideAQuorumOfEmptyDisks`, `RolledBackQuorumTest` and
`FileStorageTest.emptyDirectoryHasLostRecordsOnlyAfterAGrant`.

**Cost.** After a quorum has lost its disks, a shard needs `force-recover` even if its other member's disk is current,
because nothing proves that. Added voters that have never run count towards that quorum.
