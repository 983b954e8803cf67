# A shard stopped although its proposed standby held the log

A lead of the independent check of clients' records on 0.4.0. Reproduced in the simulator. Open.

**How it showed.** An owner lost its only standby, proposed a new one, and was killed during the vote. The shard stayed stopped until the lost posts returned.

**Cause.** Only a member, or a candidate to which the vote was delegated, ran it.

**Proposed fix.** `experiments/finish-abandoned-vote.patch` passes the test, but no simulator sweep has run with it. A candidate that a proposal names runs the vote once no member is alive. This is as safe as a delegation: the proposer saves nothing without that candidate. A recovery's proposal is left alone.

**Test.** `GroupRepairTest.proposedStandbyFinishesTheVoteOfItsLostOwner` is an expected failure.
