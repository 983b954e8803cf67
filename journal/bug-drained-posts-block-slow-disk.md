# Two drained posts kept a slow disk from handing off its roles

**Found by** a review of the code, and reproduced in the simulator.

**How it showed.** With two of six posts drained by an administrator, a post whose syncs took about a second kept its roles.

**Cause.** A post stays if many peers are draining, so that roles do not pile up on equally slow disks. The announcement
did not tell a slow disk from a requested drain.

**Fix.** It does, in a spare bit, and only peers with a slow or stalled disk count.

**Test.** `ClusterChangesTest.postWithSlowDiskHandsOffItsRolesBesideTwoDrainedPosts`.

**Cost.** One bit in protocol 6; no message grows.
