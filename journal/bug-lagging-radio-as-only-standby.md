# A shard stalls while a lagging radio becomes its only standby

R45, the rest of [an earlier bug](bug-radio-standby-after-loss.md). Open.

**How it shows.** Of two satellite posts and a radio that has just returned from an outage, one satellite post is lost. Nothing is saved for over 5 s.

**Cause.** A standby confirms nothing before it has the whole shard. At 8 bytes a track, a radio receives 20,000 tracks in 5 s, so no faster copy can meet the bound for 60,000.

**What would fix it.** The radio could sync and confirm new updates before it has the older states. It could then not continue alone, so a grant would have to say that a member is incomplete, and every takeover and recovery would have to respect that. I did not attempt it, because a mistake there loses saved updates.

**Test.** `GroupRepairTest.radioThatHasJustReturnedBecomesTheOnlyStandbyInTime` is an expected failure.
