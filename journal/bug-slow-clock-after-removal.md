# A slow clock's new emergency was lost after an operator ended the last one

**Found by** an independent test of the clients and connectors.

**How it showed.** A device's clock was 2 minutes slow. An operator dropped its emergency, and its next one, 10 s later,
was `superseded`.

**Cause.** The alert stated a time before the drop, as a delayed alert does.

**Fix.** A live feed takes a clock for slow if two alerts of a track, over 4 s apart, arrive at the same age within 2 s.
The alert carries that lag, which the owner adds only when it compares the alert with another source's removal.

**Options.** Dating the alert by its receipt would supersede the device's own positions, and its next alert at another
post, for as long as its clock is slow.

**What remains.** A feed that has not received an earlier alert of the track cannot measure the lag. That alert is
identical to a delayed one from before the removal, which must not be raised again.

**Test.** `DeviceTimesTest.onlyAlertsOfEqualAgeShowASlowClock`, and `alertOfASlowClockIsOrderedAgainstAnotherClocksDropWithItsLag`
in `RequestOrderTest`. Its `alertOfASlowClockFollowsADropAtAFeedThatHasNotMeasuredItsLag` is expected to fail.

**Cost.** Behind a relay with a constant delay, a repeated emergency that is on its way raises the alert again after
another source's removal.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. An alert that was received after an operator's drop is raised, with `order_uncertain`. A slow clock's new alert and a delayed old one have the same stated times and receipts. `RequestOrderTest.alertOfASlowClockFollowsADropAtAFeedThatHasNotMeasuredItsLag` runs those requests.
