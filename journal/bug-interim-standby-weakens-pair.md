# A handoff whose pair needs a radio either weakened the pair or stalls

Found by an independent test of [the precopy](bug-move-to-radio-stops-shard.md). The weak pair is fixed, and the stall is open.

**How it showed.** Two fast posts shared a `failure_domain`, and radios were their standbys. A drain made the two a pair for some
seconds. Their loss in that time stopped the shards until `force-recover`.

**Cause.** A successor kept the previous owner as its standby until the radio had its precopy, whatever the placement's constraints.

**Fix.** It does so only if the two are in different failure domains, the standby was not a radio, and the previous owner is neither
impaired nor has a stalled disk.

**Test.** `InterimStandbyTest.everyPairKeepsARadioDuringADrain` covers the first two conditions.

**Still open.** In those cases the shard waits for the whole copy to the radio, as it did before the precopy. The radio could start
from the log that it already holds, which was not built. `handoffOfALargeShardWithARadioAsItsStandbyHasNoStall` is the expected failure.
