# The import quota lost, blocked and rejected tracks (FE13, FE17, FE18, FE20)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** A failover at a full quota removed half of the imports (FE13). A refused marker never crossed when there was room (FE17). Refusals raised no alarm (FE18). A lower quota reset the stream 29 times in a minute (FE20).

**Cause.** A new exporter filled the quota in shard order, and the tombstones of the displaced tracks blocked their replacements. Only a track's next change retried it. The importer counted its own retractions against the federate.

**Fix.** A new exporter reserves the quota for its oldest tracks, and the importer allows one replacement for each track that is still displaced. Both sides keep the refused tracks in order and admit them as room appears.
Only the stream's live tracks count against the limit for rejecting it. `federate_lagging` includes refusals. Sending the importer's ids would select exactly, but takes 80 KB at each failover and needs both builds.

**Tests.** `FederatedGatewayTest.failoverAtAFullQuotaKeepsTheSameTracks` and `lowerQuotaRetractsTheExcessWithoutRejectingTheStream`, `FederatedExpiryTest.withheldMarkerCrossesOnceTheQuotaHasRoom`, and
`AlarmMonitorTest.federatesRefusedTracksRaiseAnAlarm`.

**Cost.** Displaced tombstones can exceed the quota by as much again. An old track that entered the filter late can still displace a younger one at a failover.
