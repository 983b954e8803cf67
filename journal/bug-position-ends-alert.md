# A position ended an alert or erased its detail (N11)

**Found by** the independent tests of the connectors and of the clients.

**How it showed.** A device that raised an emergency under its own uid ended it with its next position, and TAK clients
got no cancellation. Another source's position kept the type but erased the detail and the validity, so that the alert
expired early.

**Cause.** An alert was only a CoT type, and its detail and validity belonged to one observation.

**Fix.** An alert is a state with its own time and end, by default after a day. Positions update the track beneath it.
An alert that a later position has overtaken is still raised, and a feed retries it separately from positions. When an
alert ends and its track stays, TAK clients get `b-a-o-can` and then the track.

**Test.** `RequestOrderTest.alertOutlastsPositionsUntilItsLateCancellation`,
`alertThatAPositionOvertookIsRaisedAndLastsForItsValidity` and `alertWithoutAValidityLastsForADayAlsoAfterAManualMove`;
`FeedSubmitterTest.positionDoesNotReplaceAnAlertThatWaitsForItsRetry`;
`CotEncoderTest.trackThatOutlivesItsEmergencyFollowsACancellation`.

**Cost.** A program that ended an alert by reporting another type must now withdraw it. See [the order of
requests](request-order.md).
