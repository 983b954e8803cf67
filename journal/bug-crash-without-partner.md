# K31: one lost member and a crash of the other stop a shard

**Found by.** A check of the promises; an independent test reproduced it.

**Symptom.** The owner is destroyed and its standby is killed and restarted before a takeover. The shard stops until
`force-recover`, although the standby's disk holds every update.

**Cause.** A post may restart with an old disk. A snapshot of a running post's disk is byte for byte what a crash at
that moment leaves, and only the partner knows what was saved afterwards.

**Tried.** Taking the one disk as conclusive: `model/takeover.pml -DTRUST_ANY_DISK` loses a saved update. Merging the
other posts' replicas is no proof either, because a pair keeps saving while it is cut off. The state directory's inode
reveals a copied directory, but not a restored snapshot of the device. A proof would need a third post in every save.

**Checked again.** The [position outside the data directory](bug-old-clean-copies.md) proves that a disk is old, but not
that it is current: it is a second behind, and an image of the machine includes it.

**State.** Fixed after a clean stop; see [the planned stop](bug-planned-stop-needs-both-disks.md). After a crash,
`force-recover` loses nothing if the disk is current.

**Test.** `RestartWithoutPartnerTest.diskOfCrashResumesShard`, expected to fail.

## Fix in 0.4.0

In a [replica group](replica-groups.md) the third member continues, or two restarted members resume from their disks
(`RestartWithoutPartnerTest`, `ReplicaGroupTest`). One crashed disk alone still proves nothing, so the limit has moved from
two faults to three. With `standby_count = 1` it is unchanged.
