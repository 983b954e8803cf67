# An ordinary AIS status ended a MAYDAY (CN12)

**Found by** an independent test of the clients and connectors.

**How it showed.** A MAYDAY, one position with the status 14 and one with the status 0 left no emergency.

**Cause.** A track has one signal, so the beacon's replaced the MAYDAY, and ended with its status.

**Fix.** A beacon's status or text continues a MAYDAY, which only a text ends.

**Test.** `DistressSignalsTest.beaconStatusDoesNotLetAnOrdinaryStatusEndAMayday`.

**Cost.** The alert's remark does not mention the beacon.
