# Several restores passed the new check for old data directories

**Found by** the independent test of [that check](bug-old-clean-copies.md). Each case reused versions, and most lost later
updates without an alarm.

| Case | Cause | Fix |
| --- | --- | --- |
| The copies from before an upgrade | They have no history id. | The id is a hash of the records, so a directory that the earlier release has continued gets another one. |
| A return from other directories | Only positions of the same history were compared. | Any history but the latest counts as rolled back. |
| A restored quorum, and a member that was switched off | That member's disk was complete for the last known epoch. | A start that finds a quorum rolled back stores the known epochs and passes them on. No recovery from disks follows one of them. |
| A second restore of one backup | `force-recover` skipped a constant number of generations. | `NAME.position` also has the highest generation, and the recovery starts above it. |
| A revocation after such an upgrade | The repeated migration deleted `NAME.roster`. | It stays if the hash is that of a known history. |

The position file was also opened for each batch, so a lack of file descriptors failed the write. It now stays open.
A review found that a checkpoint before the merge erased the mark of a rollback; it now keeps it.

A read-only directory of `post.toml` leaves no place outside the data directory; see [two old
disks](bug-two-old-disks.md).

A review named two more cases, which were fixed later: [a quorum of empty disks](bug-quorum-of-empty-disks.md) and [a
returning non-voter](bug-non-voter-has-forgotten-epochs.md).

**Tests.** `FileStorageTest` has the cases of single posts, and `CopiedDisksTest` the others.

**Cost.** After a quorum's rollback, every shard without a running member needs `force-recover`. So does a shard whose
members have both started on other directories and returned.
