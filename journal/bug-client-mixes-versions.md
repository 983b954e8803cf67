# The Java client's results mixed two versions (N46)

**Found by** the independent test of reads.

**How it showed.** After a failover, `stale` was that of an older version, and a read for `friend` returned a hostile
track. After `force-recover`, `positionHeld` was not set.

**Cause.** The client substituted its later state but kept the post's `stale` and filter match. It skipped a version
that changed only the position.

**Fix.** It computes `stale` and applies the filter to the state that it keeps, and skips no such version.

**Test.** `ReadFailoverTest` and `ClientPictureTest`.

**Cost.** The client holds a copy of the domains' stale thresholds.
