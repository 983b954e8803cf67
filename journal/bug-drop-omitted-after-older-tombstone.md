# A radio missed a drop after its relay had sent an older tombstone

**Found by.** The simulator, when one more record at the start changed the timing of seed 120.

**Symptom.** After a power loss, a radio showed version 6 of a track whose drop it had shown as version 8.

**Cause.** The relay had restored version 4, an earlier tombstone. It seeded the id and sent that tombstone, which freed
the slot; the radio ignored it as older. The relay then omitted the new generation's tombstone, as of a track that the
radio never held.

**Wrong guess.** That the relay itself lacked the tombstone. A trace showed that it held it.

**Fix.** A subscription remembers the ids that were seeded while the source held a tombstone, and never omits their
tombstones.

**Test.** `ShardScannerTest`.

**Cost.** Those tombstones can be sent again when a shard is rescanned.
