# `force-recover` at a replaced machine lowered versions

**Found by** an independent test of the administration.

**How it showed.** Two voters were restored for the second time, and the third was replaced. `force-recover` at the
third moved every track from generation 9 to 8.

**Cause.** The proposer read the highest generation only from its own `NAME.position`.

**Fix.** Each answer to a starting post carries the highest generation that its sender knew before its own start, or was
told.

**Test.** `RolledBackQuorumTest.recoveryAtAReplacedMachineExceedsTheGenerationsOfTheOtherVoters`.

**Cost.** None.
