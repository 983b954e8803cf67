# A post said `cut_off` for a moment during a failover

R52. Found by the independent check of the promises. The probable cause is fixed; the simulator did not reproduce the fault.

**Probable cause.** A post that moves to a slow bearer ends its sessions, and has no beacon until its relay's arrives. The ingress allowed for that, and the state did not.

**Fix.** Both ask `Links.isFailingOver`. A connected post stays so for 1.5 s after a failover.

**Test.** `BearerTest.postStaysConnectedThroughoutItsFailover`, which also passed before.

**Cost.** If the backup reaches no quorum, `cut_off` comes up to 1.5 s later. `lag_ms` grows as before.
