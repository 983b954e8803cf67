# An alert over a delayed path raises a cancelled emergency again (open)

**Found by** an independent test of recent fixes.

**How it showed.** A device's events reached one feed through a relay with 20 s of delay, and its cancellation also
reached another feed directly. The relay's last alert raised the emergency again, and the relay's copy of the
cancellation did not end it.

**Cause.** It comes from [the fix for slow clocks](bug-slow-clock-after-removal.md). `DeviceTimes.measureClockLag` takes
the delay for a slow clock, and `RequestOrder.isWithdrawalSuperseded` discards the second cancellation as a copy.

**Fix.** None has been tried. The earlier fix stays, because a lost emergency is worse. A cancellation from the alert's
own source could be accepted although its time is already stored.

**Test.** `RequestOrderTest.alertOverADelayedPathEndsWithItsCancellation`, which is expected to fail.

**Cost.** None.
