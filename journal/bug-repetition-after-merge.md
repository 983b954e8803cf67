# TR9, TR10: a repetition changes a track after a merge or a reuse

Found by an independent test of the track rules.

**How it showed.** A keyed request without a time replaced a later decision once its id had been merged or separated (TR9). A repeated merge took the
new object that had reused the id (TR10).

**Cause.** The key stayed in the shard that had applied the request. A reuse erased the origin that would have outranked the merge.

**Fix.** The named id's owner stores the key's time when it redirects, and passes that time on with a repetition (`RequestKeys`). A merge that ends
without an operator gets the time of its end as its origin.

**What failed.** Moving keys with the facts was rejected: a version would have to carry them.

**Test.** `MergedIdsTest.keyIsRecognizedAfterAMergeOrASeparation`, `TrackModelTest`.

**Cost.** A keyed name for an alias takes one more round trip.
