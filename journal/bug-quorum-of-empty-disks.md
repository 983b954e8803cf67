# Shards resume from an old log after a quorum has lost its disks

**Found by** an independent test of the fixes.

**How it showed.** One post of three was down. The other two saved updates, and then restarted with damaged data
directories. 14 of 22 shards resumed from the first post's old logs without `force-recover`.

**Cause.** The quorum had forgotten the later grants. `StateMerge.isQuorumRolledBack` needs at least one disk that is
known to be old, and empty ones do not suffice.

**Fix.** None yet. Dropping that condition needs a way to tell this from a first boot, in which a late post can learn
grants while its answers still come from empty disks.

**Test.** `CopiedDisksTest.diskThatWasSwitchedOffDoesNotResumeBesideAQuorumOfEmptyDisks`, which is expected to fail.

**Cost.** None.
