# A shard stalls while a lagging radio becomes its only standby

R45, the rest of [an earlier bug](bug-radio-standby-after-loss.md). Open.

**How it shows.** Of two satellite posts and a radio that has just returned from an outage, one satellite post is lost. Nothing is saved for over 5 s.

**Cause.** A standby confirms nothing before it has the whole shard. At 8 bytes a track, a radio receives 20,000 tracks in 5 s, so no faster copy can meet the bound for 60,000.

**What would fix it.** The radio could sync and confirm new updates before it has the older states. It could then not continue alone, so a grant would have to say that a member is incomplete, and every takeover and recovery would have to respect that. I did not attempt it, because a mistake there loses saved updates.

**Measured.** In the test's run with 30,000 tracks, the stall is 16.0 s. The radio rejects every estimate of its replica, and gets 260 kB of copies. Those take 9.0 s of its link, so the least stall with a
complete standby is about 10.5 s. The rest goes to the picture's reserved quarter of the link, and to the new updates of the shards that already save. Stopping both would bring the stall near that limit, but not to 5 s, so it was not built.

**Test.** `GroupRepairTest.radioThatHasJustReturnedBecomesTheOnlyStandbyInTime` is an expected failure.
