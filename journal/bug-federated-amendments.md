# Amendments were lost between clusters (FE15, FE22, FE23, FE27)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** A federate's `hostile` did not outlive a drop (FE15). After a local clearing, its later amendments never showed (FE23). An amendment of a hashed id never returned (FE22).
A clearing during an outage was lost if the origin had merged the track (FE27, which is R10).

**Cause.** A tombstone retracted its statement, and a new stream omitted tombstones. A local clearing outranked every federate, whatever the times. A hash cannot be reversed.

**Fix.** A tombstone states its amendments until it is collected. A clearing outranks only earlier amendments. The importing gateway indexes the hashes of its cluster's long ids.

A lead of the same test showed that a merge of two imports took the amendment off the alias's track at its origin. The amendments and cancellations of a merged track now also cross under each alias that the federate reports.
Exporting tombstones first let the amendment of a marked import pass to a third cluster once its origin had dropped it, so a retracted import's marking now holds back an amendment, and an amendment carries its track's marking.

**Tests.** `FederatedExportTest.amendmentOfAMarkedImportStaysAfterItsOriginHasDroppedIt`, `FederatedImportTest.decisionsAboutAnImportThatIsAnAliasReachItsOrigin`, `FederatedImportTest.federatesAmendmentOutlivesADropInEitherCluster`, `federatesAmendmentReplacesAnEarlierLocalClearing`, `amendmentOfAHashedIdReturnsToItsOrigin` and `clearingOfADroppedImportCrossesInANewStream`.

**Cost.** An amended tombstone takes a place in the exporter's quota. The order of clearings [waits for cluster version 8](federated-view-in-upgrades.md).
