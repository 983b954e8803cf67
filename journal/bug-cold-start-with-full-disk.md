# One full disk at a cold start or an upgrade stopped every shard

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After a planned stop, the last post started with a full disk. No shard resumed until it was killed. At an
  upgrade it exited instead, and no shard resumed either.
- **Cause:** A post answered a log query only after its activation, which needs a sync. It was reachable, so its partner
  waited. Even with an answer, only the holder of the newer log could propose it. The migration had to write
  `identity.properties` before the start.
- **Fix:** A post answers once it has merged the voters' state. If the holder's disk is stalled, its partner fetches the
  log and proposes it, which also covers a power loss. A migration that cannot be written is repeated before the first
  write to the log.
- **Fixed later:** The fetched log [lost its expired tracks](bug-full-disk-log-loses-tombstones.md).
- **Tests:** `FullDiskStartTest.shardResumesAfterAColdStartWithOneFullDiskInItsPair` and `FileStorageTest`.
- **Cost:** None. A voter with a full disk still [does not count](bug-restart-beside-full-disk.md) towards a start's
  quorum. A pair [without a writable disk](bug-two-full-disks.md) was fixed later.
