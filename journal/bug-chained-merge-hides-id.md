# An id that is merged with an alias leaves the picture before its primary lists it

Found by an independent stress test on real processes. Open.

**How it shows.** B is an alias of A, and an operator merges C with B. Posts drop C 0.25 to 0.64 s before A has it in `merged_ids`,
so a client sees C neither as a track nor as an alias. No alert was hidden.

**Probable cause.** `MergeIndex` holds an alias's tombstone only while the primary that it names is live, and B is dropped.
Holding those tombstones too exceeded the stated lag at radios. [Merged ids](merged-ids.md#limits) has the measurements.

**Test.** `ChainedMergeTest` is an expected failure. Its first merge has no gap, and the second has one at all five posts.
