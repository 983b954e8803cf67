# A drop was forgotten while earlier reports were still accepted

**Found by** the simulator, in 1 of 4,000 seeds (22752).

**How it showed.** A drop of a track that had expired was saved. Its tombstone was collected at once, and a report from
before the drop then created the track.

**Cause.** A tombstone's retention counted only from its observation.

**Fix.** It also lasts for one expiry time after its latest removal.

**Test.** `RequestOrderTest.dropOfAnExpiredTrackOutlastsTheReportsBeforeIt`.

**Cost.** Such a tombstone lasts up to one expiry time longer.
