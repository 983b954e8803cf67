# A restarted sole voter could neither start nor force a roster

**Found by** the independent test of the operator's tools, from the code. The simulator reproduced it.

**How it showed.** The only voter restarted after all other members were destroyed. It stayed `recovering`, and refused
`force-roster` because "its 1 voters are enough to finish starting".

**Cause.** Since [an earlier fix](bug-sole-voter-grants-twice.md), a sole voter starts only once a member answers. The
refusal still assumed that it starts alone.

**Fix.** That refusal applies only if another post is reachable.

**Test.** `ForcedRosterTest.restartedSoleVoterThatReachesNoMemberForcesRoster`.

**Cost.** None.
