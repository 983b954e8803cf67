# A delayed copy moved a track back after a takeover (K10)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** The owner was killed, and a copy of an earlier undated report without a course was saved.

**Cause.** Only the owner remembered earlier positions, in a direct-mapped cache that also forgot them at each
collision.

**Fix.** A track's state says whether it is undated. Every post adds such states to an `ObservationHistory`, which its
owners share. Undated reports are not rounded to their accuracy, so the replicated values are those that a copy repeats.

**Options.** A history in the shard's log would be empty after a planned move, whose target has only a snapshot.

**What remains.** A post does not know the positions from before its start, or those that a compacted stream omitted.

**Test.** `UndatedReportsTest.newOwnerRecognizesACopyFromTheStatesOfItsReplica`.

**Cost.** Up to 16 MiB per post, and one flag in the codec. Undated reports with a stated accuracy, and tracks that
dated and undated sensors report in turn, take more bits; that was not measured.
