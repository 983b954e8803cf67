# A flood of CoT deletes evicted an emergency

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** At a cut-off post with a table of 1 MiB, 5,000 deletes evicted their source's earlier emergency. A new emergency was
the last record of the copy for a full disk, which may keep only its beginning.

**Cause.** Alerts, cancellations and deletes had one priority.

**Fix.** `PendingRequest.Priority` ranks alerts, then cancellations and operators' drops, then deletes. Eviction, both files and the
retries follow the highest priority of each track.

**Test.** `FeedSubmitterTest.floodOfDeletesEvictsNoAlertOrCancellationOfItsSource`, `newestAlertIsTheFirstRecordOfTheCopyForAFullDisk`.

**Cost.** The urgent ids are sorted for each retry and write. A delete that ends an already saved alert ranks as any other delete.
