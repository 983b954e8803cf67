# K3: a cold start from two old disks lost saved updates (fixed in 0.4.0)

- **Found by:** the guarantees stated it as a limit, and an independent test of reads reproduced it.
- **Symptom:** All posts were killed, and both members of a pair started from old copies of their data directories.
  Every post showed the old picture, with no alarm.
- **Cause:** A recovery from disks trusts that one of the two is current, and a post could not recognize a copy.
- **Fix:** A post stores the inode number of its state directory with its disk's identity. If that number has changed,
  the disk proves nothing about earlier runs, unless it has the record of their clean stop.
  With two such disks the shard is withheld and raises `pair_unreachable`, until
  `force-recover` accepts the loss and reads the copies.
- **Second attempt:** At first a copy counted as an empty disk. An independent test showed that a cluster then never resumed
  after a planned move to new disks, and that `force-roster` refused a copied survivor.
- **Third attempt:** A [position outside the data directory](bug-old-clean-copies.md) reveals files that are copied into
  the existing directory, a reused inode number, and an image of a separate data volume.
- **Still open:** An image of the whole machine restores that position too, and so do copies of the whole bundles of all
  voters. A read-only directory of `post.toml` has no position. A member that kept running while it was cut off takes
  over with its log, although a restored quorum can have forced a recovery meanwhile.
  If no other post had stored the updates, every disk is then
  identical to one on which they never happened, so no start-up check can tell. Storing each update at a third post
  before showing it would only move the limit to three disks.
- **Tests:** `CopiedDisksTest`, whose case with disk images is expected to fail, and `FileStorageTest`.
- **Cost:** If the data directories of both members are moved to other file systems after a crash or a power loss, the
  shard needs `force-recover`.

## Fix in 0.4.0

A power loss at time T and images from time T leave the same disks, so the product states what is true. Every post that sees a
shard resume from disks raises `resumed_from_disks`, with the time up to which it had that shard's updates. The alarm lasts for the
expiry time, or until `admin restore`, which a running cluster accepts too and which gives new versions and a new
[history](history-id.md). Raising it only after a long outage was rejected, because a young image loses updates as well.

`CopiedDisksTest.startFromDisksNamesTheLastSavedTime` runs both histories, and
`oldCopiesOfAllBundlesRaiseTheAlarmUntilARestoreGivesHigherVersions` the remedy. They replace the two expected failures.
TAK clients get a remark on each track that has not been reported since.
