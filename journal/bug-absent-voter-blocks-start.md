# NO7: three of four voters did not start if one had missed a restore

**Found by** two independent tests of the operator's tools, first as a lead.

**Cause.** A post adopted a history only from a peer that reached a quorum of it. With an even count, a start needs one voter fewer than that.

**Fix.** A voter counts itself. It adopts only a successor of its own history, so two posts cannot exchange theirs.

**Test.** `RolledBackQuorumTest.voterThatMissedARestoreCompletesAStartOfThreeOfFour`.

**Cost.** None.
