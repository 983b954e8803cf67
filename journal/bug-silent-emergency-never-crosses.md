# A silent device's emergency did not cross (FE3, FE14)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** An emergency whose last report was older than the expiry time was missing at the federate, or shown at 0° N 0° E (FE3). A track never crossed while its sensor and its cluster each led by 4 s (FE14).

**Cause.** The owner discarded an expired position that was not the alert's own, and then knew no track. For a position in the future, the importer retried only the newest state, which was always as far ahead.

**Fix.** A position lasts as long as a live alert of the same facts. The importer repeats a request that was too early for up to 10 s, and later states wait for it. Dating it back was rejected, because a position keeps its time.

**Tests.** `FederatedExpiryTest.emergencyCrossesWithAPositionThatIsOlderThanTheExpiryTime` and
`FederatedImportTest.trackCrossesWhileItsSensorsAndItsClustersLeadsExceedTheLimit`.

**Cost.** Such a leading track is updated once per excess of the lead, which is every 3 s in the example.
