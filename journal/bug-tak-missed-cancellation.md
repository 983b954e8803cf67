# A TAK client missed the cancellation of an alert on an existing track

**Found by** the independent test of the fixes for request order.

**How it showed.** No `b-a-o-can` came if the track was outside the client's filter, was dropped afterwards, or was
cancelled by another device with the same package. An active evacuation request got one.

**Cause.** A delete considered only the track's present type, the first picture skipped live tracks outside the filter,
and a client was taken for the canceller by its certificate.

**Fix.** A track whose alert has ended gets a cancellation with its delete, also in the first picture of a filtered
client.

**Test.** `MissedDropsTest.endedAlertOfATrackOutsideTheFilterIsCancelled` and
`firstPictureDoesNotCancelAnActiveEvacuationRequest`.

**Cost.** Repeated cancellations.
