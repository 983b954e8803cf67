# A clearing reaches the primary after a merge has ended (open)

**Found by** the invariant `DecisionNeverReversed`, in `TrackModelTest -Dmodel.first=107`. It was not shown on real processes.

**How it shows.** Three ids are merged in a chain. An operator's earlier clearing of the label reaches the primary only after the inner merge
has ended. The label then changes from the value that was cleared to the primary's older one.

**Cause.** It is not diagnosed, and no fix was tried. [A late decision](bug-late-decision-misses-alias.md) is related.

**Test.** `TrackModelTest.clearingReachesAChainOfMergesBeforeOneEnds` is expected to fail. It depends on its seed.
