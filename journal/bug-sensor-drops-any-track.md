# A sensor could drop any track (N10)

**Found by** the independent tests of the clients, of the connectors and of the operator's tools.

**How it showed.** A `sensor` credential raised an alert on another source's track and cancelled it. The track was
dropped without an audit entry, and a distant report then erased its amendments.

**Cause.** Any track with the type of an alert was dropped by a withdrawal.

**Fix.** `Alert` stores whether the track began as the alert, and otherwise the track's own type and validity, which a
cancellation restores. Any other report ends that standalone status, so that raising the alert
first does not help. An alert from data format 2 counts as standalone if its source created the track and it has no domain, affiliation or amendment.

**Test.** `RequestOrderTest.cancellationRestoresATrackThatDidNotBeginAsTheAlert` and
`cancellationKeepsAnAlertsTrackThatAnotherSourceHasReported`.

**Cost.** See [the order of requests](request-order.md).
