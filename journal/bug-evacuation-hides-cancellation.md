# An evacuation request hid a missed cancellation from a TAK client

**Found by** an independent test of the clients and connectors.

**How it showed.** While a client was away, its emergency was cancelled and the same id became a casualty evacuation
request. The client's warning never ended.

**Cause.** The cancellation was omitted for a track with any alert, but only another emergency replaces the warning.

**Fix.** An evacuation request whose track has had another type comes with the cancellation too.

**Test.** `CotEncoderTest.newClientGetsTheCancellationOfAnEmergencyThatAnEvacuationRequestFollowed`.

**Cost.** None.
