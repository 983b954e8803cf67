# A federate took a track from a local sensor (FE6, FE7)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** After one missed scan, a neighbour's simulated track 330 km away replaced a real aircraft, and the radar was refused from then on (FE6). A sensor with 3 s of latency never moved its track (FE7).

**Cause.** An import could jump from a local position, but a local report could not jump back, and each import restarted the count of agreeing reports. A local source was overdue by its observation time.

**Fix.** An exercise never moves a real local track, and an implausible import waits until the local position is stale. A local report is never implausible against an import. A source is overdue by the
time since its report arrived, measured in the other sources' observation times, since admission has no monotonic clock.

**Tests.** `FederatedImportTest.distantImportNeitherReplacesNorRefutesALocalRadar`, `localRadarTakesOverFromADistantImport` and `localSensorWithLatencyMovesItsTrack`.

**Cost.** One wild local report moves an import, as it would start a track. A latency beyond half the stale time still lets the federate move the track.
