# A shard stopped although its proposed standby held the log

A lead of the independent check of clients' records on 0.4.0. Reproduced in the simulator. Fixed.

**How it showed.** An owner lost its only standby, proposed a new one, and was killed during the vote. The shard stayed stopped until the lost posts returned.

**Cause.** Only a member, or a candidate to which the vote was delegated, ran it. A sealed standby that was lost during its takeover left the same state.

**Fix.** A candidate that a proposal names runs the vote once no member is alive (`GrantProposer.completeAbandonedVote`). A proposal that adds a post is final: its author
never opens the gate again, and saves nothing without that candidate. So this equals a delegation that arrives late, which `model/group.pml` covers, because any post can propose there at any time.
A recovery's proposal is left alone, because its author is no live member either, and the two would defeat each other's ballots.

**Test.** `GroupRepairTest.proposedStandbyFinishesTheVoteOfItsLostOwner`.

**Cost.** None. The shard continues once the lost members are unreachable, and then needs a vote of two phases and a takeover.
