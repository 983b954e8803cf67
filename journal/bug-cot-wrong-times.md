# Wrong CoT times dropped a track, or prevented its drop (N36)

**Found by** the independent test of the connectors.

**How it showed.** A current event whose `start` was 4 hours ahead dropped the track. A forced delete with a constant
`time` in 2012 was `superseded`.

**Cause.** The test for a delete compared `stale` only with `start`. A delete's `time` was always believed.

**Fix.** An event is a delete only if `stale` is after neither `start` nor `time`. On a live feed, a delete that is over
30 days old is dated at its receipt. A younger one keeps its time, and loses to a later observation.

**Options.** The expiry time would be a wrong limit: it can be shorter than a link's outage.

**Test.** `CotDecoderTest.currentEventWithAStartAfterItsStaleTimeIsAReport`, `DeviceTimesTest`,
`SensorFeedIT.alertAndDeleteWithAWrongClockTakeEffect`.

**Cost.** A delayed copy of a delete with a constant time drops the track again.
