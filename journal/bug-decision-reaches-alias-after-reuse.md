# MG7: a decision about a primary reached its former alias after the primary had ended the merge

**Found by** an independent test of the fixes to merges.

**How it showed.** An alias's owner was lost. The primary's id was then reused, or a contradiction ended the merge, and an operator marked the primary hostile or dropped it. The former alias got that decision too.

**Cause.** The alias dated the end of the merge with the time at which it learned of it. [A late decision's copies](bug-late-decision-misses-alias.md) go to each id whose merge contains the decision's time.

**Fix.** Under cluster version 8, a primary that ends a merge dates that end in its copy, and the alias takes this time. A post sees it before the alias does, so such a decision no longer waits for the alias's shard.

**What failed.** The later time hid an earlier reuse of the alias, whose step then counted as a repetition (`MergeState.hidesReuse`).

**Test.** `MergedIdsOrderTest.decisionAboutAReusedPrimaryLeavesAnAliasThatLearnsOfTheReuseLater`.

**Cost.** That version carries the time. An export allows 5 s between it and the new object's start, for a leading clock.
