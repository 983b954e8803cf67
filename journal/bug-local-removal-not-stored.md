# A removal was answered `local` before it was stored

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** With both urgent files unwritable, a cancellation was answered `local`. So was a stale mark that no file had yet.
A crash would have restored the alert without them.

**Cause.** `LocalRemovals` ignored the write's result. `SnapshotFile` could write its previous contents, because it limits how often it
encodes a large table. A stale mark from the API is in the ordinary file, which nobody waited for.

**Fix.** `SnapshotFile.storeChanges` always encodes, and succeeds if the file, or a complete copy, was written. The result is
otherwise `unknown`, also if the full table has evicted the removal. The removal still applies in memory, and is still submitted.

**Rejected.** Forcing the encoding after each failed attempt of a feed too would remove the limit of 5% of a core during an outage.

**Test.** `LocalLayerApiTest.cancellationIsLocalOnlyIfAFileHasIt`, `localStaleMarkIsOnDiskBeforeItsResult`, `SnapshotFileTest`.

**Cost.** A local removal encodes the urgent table once. On a full disk with over 256 KiB of urgent requests, it is `unknown`.
