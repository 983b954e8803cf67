# BF6: a decision about a merged track that arrives after its separation misses the alias

Found by an independent test of the fixes to merges. Open.

**How it shows.** An operator amends a merged track, or cancels its alert, and the request is delayed until the alias has been separated. It is `saved` for the id
that it names. The other id lacks the amendment, and keeps its alert.

**Cause.** The owner copies a decision to the aliases whose facts it holds. A separated alias is in another shard, and the former primary does not keep the
time at which the merge ended.

**What would fix it.** The owner would keep that time, reopen the separation as `RestoredMerges` does, and let the alias fetch the copy. A request
that names the alias needs the opposite way too. Nothing was built, because the find came too late to be tested.

**Test.** `MergedIdsTest.amendmentOfTheMergedTrackThatArrivesAfterTheSeparationReachesBoth` is an expected failure.
