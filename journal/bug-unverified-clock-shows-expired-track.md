# A starting post showed an expired track again

**Found by** seed 24695 of the simulator, at `66290475`.

**How it showed.** A post that lacked processor time showed a track's expiry just before a power loss of all posts. After the restart
it showed that track again, with its true age.

**Cause.** Its disk lacked the tombstone, and the new generation had collected it. The post released the shard before its clock was
verified, and until then it counts no stored track as expired.

**Options.** Trusting its own clock would bring back [the loss of tracks to a fast one](bug-fast-clocks-at-cold-start.md).
Withholding every shard until the clock is verified would hide all tracks while the clocks disagree.

**Fix.** A shard is withheld only if it has a stored track that the owner lacks and that has expired by the unverified time
(`ShownPicture.hasDoubtfulState`). That ends when the clock is verified or the owner has answered the track's restoration. It delays the
other shards by at most 8 s.

**Test.** `GenerationTest.unverifiedClockWithholdsOnlyTheShardOfAStoredTrackThatMayHaveExpired`.
