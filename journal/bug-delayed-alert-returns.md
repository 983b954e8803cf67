# An alert over a delayed path raised a cancelled emergency again

**Found by** an independent test of recent fixes.

**How it showed.** A device's events reached one feed through a relay with 20 s of delay, and its cancellation also
reached another feed directly. The relay's last alert raised the emergency again, and the relay's copy of the
cancellation did not end it.

**Cause.** It came from [the fix for slow clocks](bug-slow-clock-after-removal.md). `DeviceTimes.measureClockLag` takes
the delay for a slow clock, and `RequestOrder.isWithdrawalSuperseded` discarded the second cancellation as a copy.

**Fix.** A cancellation or a forced delete from the alert's own source ends an alert with an earlier time, whichever
removal is stored. So a device with a slow clock can now also delete its alert after an operator's earlier drop.

**What remains.** The alert is shown until the relay delivers the cancellation. Until then the owner gets the same
requests from a slow clock whose emergency another device has cancelled, and whose next emergency must be raised.

**Options.** Adding the lag only for an operator's removal would lose that emergency, which is worse than a false one.

**Test.** `alertOverADelayedPathEndsWithItsCancellation`, `copyOfARemovalEndsOnlyTheEarlierAlertsOfItsOwnPath` and
`slowClockDropsItsOwnAlertAfterAnOperatorsDrop` in `RequestOrderTest`. Its `alertOverADelayedPathStaysCancelled` is
expected to fail, and has the same requests as `alertOfASlowClockIsRaisedAfterAnotherDevicesCancellation`.

**Cost.** None.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. No clock's lag is measured. Until the delayed cancellation arrives, the alert is marked `order_uncertain`. `RequestOrderTest` has both histories: `alertOverADelayedPathIsUncertainUntilItsCancellationFollows` and `alertOfASlowClockIsRaisedAfterAnotherDevicesCancellation`.
