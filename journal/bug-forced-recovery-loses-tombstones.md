# A forced recovery discarded the amendment of an expired track

**Found by** an independent check of recorded requests.

**How it showed.** A vessel was amended to `hostile` and expired. After `force-recover` it returned as `neutral`,
although every post had held its tombstone.

**Cause.** `ReplicaMerge` omitted every expired state of a replica. [An earlier
fix](bug-full-disk-log-loses-tombstones.md) had exempted only a member's log.

**Fix.** A tombstone is merged until its retention ends.

**Test.** `RestorationTest.forcedRecoveryKeepsTheAmendmentOfAnExpiredTrack`.

**Cost.** None.
