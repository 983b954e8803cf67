# An ordinary AIS status ended a MAYDAY (CN12, OU3)

**Found by** an independent test of the clients and connectors.

**How it showed.** A MAYDAY, one position with the status 14 and one with the status 0 left no emergency.

**Cause.** A track has one signal, so the beacon's replaced the MAYDAY, and ended with its status.

**Fix.** A beacon's status or text continues a MAYDAY, which only a text ends. That holds while the MAYDAY's alert is live or on its way. The first fix lacked this condition, and an
independent test of it (OU3) found that no status ended a beacon after a cancelled MAYDAY.

**Test.** `DistressSignalsTest.beaconStatusDoesNotLetAnOrdinaryStatusEndAMayday`, `CotCancellationTest.beaconAfterACancelledMaydayEndsWithItsStatus`.

**Cost.** The alert's remark does not mention the beacon.
