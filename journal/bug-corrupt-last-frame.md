# K5: a corrupt last log frame looked like a torn write

- **Found by:** the [storage notes](storage.md) stated it as a limit.
- **Symptom:** A post discarded a synced last frame that was damaged later, and only logged a warning. The same held for
  any zeroed or truncated end. If both members of a pair restarted so, a saved update was lost.
- **Cause:** Only a later frame proved that a frame was synced.
- **Fix:** `state/synced-position` is synced after each frame, before the frame is acknowledged. A log that ends before
  that position is a known old disk. The post logs an error and counts `storage_rollbacks`, and its shards resume from
  the other member's disk. If both are damaged, they stop until `force-recover`.
- **Rejected:** A marker behind the frame shares the frame's sector, and is lost with it. Moving the state aside, as the
  first test expected, would lose the whole shard when both disks lack one frame.
- **Tests:** `FileStorageTest.corruptionOfTheLastSyncedFrameIsDetected` and `tornFrameThatWasNeverSyncedIsNoRollback`.
  Real posts with a flipped last byte at both members raised `pair_unreachable`.
- **Cost:** Every batch takes two syncs instead of one, so a disk counts as slow at half of the former sync time.
