# BF3: a merge applied one id's clearing to a federate's amendment of the other

**Found by** an independent test of the fixes to merges.

**How it showed.** A federate's operator marked one track as hostile. Another track's mark was cleared later. Once the two were merged, the track was unknown.

**Cause.** `FederatedFacts.combineAmendments` let the later clearing win, whatever its id.

**Fix.** The view compares a federate's value only with decisions about its own id, and about ids that were merged with it at the time. [The fix for local amendments](bug-clearing-reaches-other-track.md) rewrites the clearing
instead, which a federate's next statement would undo. The rule applies only to facts with the order mark of cluster version 8, so both releases compute the same view before the finalization.

**Test.** `MergedIdsTest.earlierClearingOfThePrimaryLeavesAFederatesAmendmentOfTheAlias`.
