# An id that is merged with an alias leaves the picture before its primary lists it

Found by an independent stress test on real processes.

**How it shows.** B is an alias of A, and an operator merges C with B. Posts drop C 0.25 to 0.64 s before A has it in `merged_ids`,
so a client sees C neither as a track nor as an alias. No alert was hidden.

**Cause.** `MergeIndex` held an alias's tombstone only while the primary that it names was live, and B is dropped.

**Fix.** It resolves that primary to the live track that lists it, and holds the tombstone until that one lists C or is dropped.
An earlier attempt had held every such tombstone, whether or not a live track could release it, and exceeded the stated lag at radios.

**Test.** `ChainedMergeTest`. Without the fix, its second merge has a gap at all five posts.
