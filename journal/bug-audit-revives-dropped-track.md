# The audit of a replica revived a dropped track

**Found by** seeds 5450 and 6312 of the simulator, at `604217a3`. It was not tried on real posts.

**How it showed.** A radio showed a track's last live version again, 16 to 30 s after its expiry.

**Cause.** The radio had left a pair and kept that log's decoder. A stream then sent the tombstone, but announces its watermark
only in rounds. The tombstone was collected first, so the audit found a track missing at the decoder's position and restored it.
That takes a short expiry, or an outage between the tombstone and the next round.

**Fix.** After it has collected a tombstone of an unknown index, a replica gets no missing track from the audit until its
watermark advances.

**Test.** `ReplicaAuditTest.trackThatAStreamDroppedAfterTheWatermarkIsNotRestored`.

**Cost.** In an idle shard, the repair of a missing track can wait for the next update.
