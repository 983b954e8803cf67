# At a full quota, a failover replaced an import by an older track

**Found by** a review of the fix for FE13.

**How it showed.** A track that had passed the filter late was withheld at a full quota. After a gateway's failover it crossed, and a younger import was retracted.

**Cause.** A new stream filled the quota in the order of creation, and the earlier one in the order of passing the filter. The picture does not have that time.

**Fix.** An importer that has used half of its quota names its imports by hashes of four bytes when it subscribes, and the exporter reserves their room first. A gateway of 0.4.0 ignores that field.

**Costs and limits.** The first message grows by up to 80 kB for the default quota, which is 0.26 s of a satellite gateway's link. It is cut to what the link sends in 0.5 s, and to 32,768 ids. The order of creation still decides for the rest.

**Test.** `FederatedGatewayTest.failoverAtAFullQuotaKeepsTracksThatPassedTheFilterFirst`.
