# N29: a post served nothing after a restart with a full disk

**Found by.** A code review.

**Symptom.** The post stayed `recovering` until space was freed.

**Cause.** Reads and forwarding waited for the activation, which needs a sync because votes do.

**Fix.** Once a post has merged the voters' state and its disk counts as stalled, it catches up, serves reads and
forwards requests. It still neither votes nor takes a role before the sync.

**Rejected.** Reserving space for the record would not help with a disk that is stalled.

**Test.** `FullDiskStartTest`.

**Cost.** None. The first start after an upgrade still needs space to rewrite `identity.properties`.
