# At a full quota, a failover can replace an import by an older track (open)

**Found by** a review of the fix for FE13.

**How it shows.** A track that passed the filter late is withheld at a full quota. After a gateway's failover it crosses, and a younger import is retracted.

**Cause.** A new stream fills the quota in the order of creation, and the earlier one filled it in the order of passing the filter.

**What was considered.** The importer would have to name its imports when it subscribes, which changes the gateways' protocol. That was not built.

**Test.** `FederatedGatewayTest.failoverAtAFullQuotaKeepsTracksThatPassedTheFilterFirst` is expected to fail.
