# A post counts a digest mismatch without a damaged disk

**Found by** the simulator.

**How it showed.** Seed 25,731, the only failure of seeds 20,001 to 28,000, ends with `NoFalseAlarm: p1 has counted
picture_digest_mismatches`.

**Cause.** The alarm was false. A stream's digest describes what the subscriber holds after the frames sent so far, and
the source summed it over its own entries. A stream that was behind by more than the retention time still had a
tombstone to send that the source had already collected, so the digest lacked a track that the subscriber rightly held.
Two such digests in a row raised the alarm and caused a needless snapshot.

**Fix.** `UnsentChanges.computeDigest` also counts the tracks whose collected tombstones wait in the queue or the backlog.
A log's digest comes from the decoder's own state and does not have the mistake.

**Test.** `UnsentChangesTest`, and the seed in `SimulationTest.undamagedReplicaRaisesNoDigestMismatch`.

**Cost.** None.
