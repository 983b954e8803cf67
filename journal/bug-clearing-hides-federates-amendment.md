# BF3: a merge applies one id's clearing to a federate's amendment of the other

Found by an independent test of the fixes to merges. Open.

**How it shows.** A federate's operator marks one track as hostile. Another track's mark is cleared later. Once the two are merged, the track is unknown.

**Cause.** `FederatedFacts.combineAmendments` lets the later clearing win, whatever its id.

**What was considered.** [The fix for local amendments](bug-clearing-reaches-other-track.md) removes the clearing's operator, which this rule ignores, and a
federate's next statement would restore its own clearing. The view must instead compare each clearing with the time of the merge, under cluster version 8 only.
Nothing was built, because the find came too late to be tested.

**Test.** `MergedIdsTest.earlierClearingOfThePrimaryLeavesAFederatesAmendmentOfTheAlias` is an expected failure.
