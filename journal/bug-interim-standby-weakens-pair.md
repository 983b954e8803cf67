# A handoff whose pair needs a radio either weakened the pair or stalls

Found by an independent test of [the precopy](bug-move-to-radio-stops-shard.md). Fixed.

**How it showed.** Two fast posts shared a `failure_domain`, and radios were their standbys. A drain made the two a pair for some
seconds. Their loss in that time stopped the shards until `force-recover`.

**Cause.** A successor kept the previous owner as its standby until the radio had its precopy, whatever the placement's constraints.

**Fix.** It does so only if the two are in different failure domains, the standby was not a radio, and the previous owner is neither
impaired nor has a stalled disk.

**Test.** `InterimStandbyTest.everyPairKeepsARadioDuringADrain` covers the first two conditions.

**The stall.** In those cases the shard waited for the whole copy to the radio. The radio now [starts from its
replica](bug-radio-standby-after-loss.md). `handoffOfALargeShardWithARadioAsItsStandbyHasNoStall` shows it.
