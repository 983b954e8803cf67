# R3: a merge that was answered `saved` is undone

Found by the project's own records.

**How it showed.** The primary refused a 17th alias, or had been dropped meanwhile.

**Cause.** The result came from the alias's owner, before the primary was asked.

**Fix.** `PendingMerges` withholds the result until the picture shows the primary's copy, or the refusal. What the picture already predicts is refused
at once.

**What failed.** A reservation at the primary was rejected: it needs the alias's facts, which only a lagging picture has there.

**Test.** `MergedIdsTest.mergeIsNotSavedIfItsPrimaryIsDroppedMeanwhile`, `seventeenIdsMergeByTheirAddressAndAnotherIsRefused`.

**Cost.** Between simulated satellite posts the result takes about 1.9 s instead of 1.3 s. If the primary is unreachable, or the id is two merges
deep, it can be `unknown`, and the merge completes later.
