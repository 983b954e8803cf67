# A merge ended a federate's live emergency (BF1)

**Found by** the independent test of the fixes, on real processes. The fix for FE9 had caused it, so no release has it.

**How it showed.** Alpha cancelled an emergency of Q, and then merged Q into P. Bravo's emergency of P ended in both clusters.

**Cause.** The export gave the cancellations of all merged ids to the primary and to each imported alias, and a named cancellation covers every cluster.

**Fix.** A cancellation keeps its kind only under the ids that were one track with its own when it was decided. Without its kind, it ends no alert of another cluster.

**Test.** `FederatedImportTest.cancellationBeforeAMergeEndsNoAlertOfTheOtherId`. Its case of an imported primary was seen to fail without the fix.

**Cost.** None measured.
