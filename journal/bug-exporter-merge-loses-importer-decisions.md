# A merge at the exporter loses the importer's drop or amendment (BF4, BF5, open)

**Found by** the independent test of the fixes, on real processes.

**How it shows.** Bravo drops an import with its emergency, and alpha then merges or separates that id. Bravo shows the alert again under the other id (BF4). If bravo does not export the track,
the same happens after a cancellation, and its amendment of the alias is not shown on the primary (BF5).

**Cause.** The importer stores its decisions under the import's id. No statement says which ids the exporter has merged, so nothing links the two.

**What was considered.** Statements would have to carry merges, and the importer would have to copy decisions between shards. That was not built.

**Tests.** `FederatedImportTest.droppedAlertStaysEndedWhenItsOriginMergesTheTrack` and `unexportedAmendmentRemainsWhenItsOriginMergesTheTrack` are expected to fail.
