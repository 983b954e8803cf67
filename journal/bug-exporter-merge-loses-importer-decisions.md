# BF4, BF5: a merge at the exporter lost the importer's drop or amendment

**Found by** the independent test of the fixes, on real processes.

**How it showed.** Bravo dropped an import with its emergency, and alpha then merged or separated that id. Bravo showed the alert again under the other id (BF4). If bravo did not export the track,
the same happened after a cancellation, and its amendment of the alias was not shown on the primary (BF5).

**Cause.** The importer stores its decisions under the import's id. No statement said which ids the exporter had merged, so nothing linked the two.

**Fix.** A statement lists the track's own aliases, and the period of each merge that the track has left. It uses the list of merges that the format always had, and that a gateway of 0.4.0 ignores. The importer
adds to the statement the local amendments of the linked imports, and ends each alert that a local decision has ended there (`MergeLink`). The audit compares the same result, so a decision that races with the merge follows later.

An independent test of the first version found that an import's own earlier amendment outranked an inherited one. From cluster version 8, the view orders all decisions of local operators by time.

**What was rejected.** Repeating the merge at the importer, or copying an amendment as a local one, would let a federate change local facts, and have them exported under another filter. In the federate's scope an inherited
amendment behaves exactly like one that the importer has exported and got back.

**Costs and limits.** A statement grows by each alias's id. An id is listed only if it passes the filter and is the exporter's own, and a former primary only if it is exported too.
Both gateways must run this release.

**Tests.** `FederatedImportTest.droppedAlertStaysEndedWhenItsOriginMergesTheTrack`, `unexportedAmendmentRemainsWhenItsOriginMergesTheTrack` and the four that follow them.
