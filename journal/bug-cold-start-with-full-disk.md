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
- **Cost:** None. A voter with a full disk still does not count towards a cold start's quorum, and a shard waits
  for free space if no member with a writable disk is reachable.
