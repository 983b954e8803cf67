# A non-voter kept epochs that the restored voters had forgotten

**Found by** an independent test of the fixes, as a lead. One of the administration confirmed it: with a power
loss before the return, 96 tracks lost saved updates.

**How it showed.** The voters were restored from a backup, `force-recover` ran, and a non-voter returned with its own
disk. Every post raised `digest_mismatch`. In the simulator, the non-voter still lacked a saved track after 30 s. Voters
that had all started from empty disks had the same effect.

**Cause.** The recovery skipped generations, but no epochs. The non-voter's old grants had the higher epochs, so every
post learned them as the newest, although their generation was lower.

**Fix.** A grant that skips generations skips 1,000 epochs for each. It is still the value of the next Paxos instance,
so only one successor is chosen. If all voters have lost their records and `NAME.position` shows that, the first grant
skips generations too. The non-voter then submits its later states, as after any forced recovery.

**Test.** `RolledBackQuorumTest.nonVoterWithForgottenEpochsReplacesNoLaterGrant`.

**Cost.** Epoch numbers jump by at least 7,000 at such a recovery. That does not cover a shard that has changed its pair
more often since the backup.
