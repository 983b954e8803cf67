# A device whose clock had just stopped lost every emergency after its first

**Found by** an independent test of the clients and connectors.

**How it showed.** A device stated one constant time, from 20 s to 20 hours ago. It raised an emergency and cancelled it.
Its next one was `superseded`.

**Cause.** A feed dated an alert by its receipt only if it was over 22 hours old, so a younger time made every alert a copy.

**Fix.** A feed takes the clock for stopped once a delete states an alert's time over 1 s later. From 5 s after that alert,
it dates its source's alerts with that time by their receipt. The owner no longer takes such an alert for a late copy.

**What remains.** A feed that has not received the first alert and its cancellation has no such evidence.

**Tried.** Two alerts with one time and different types or positions also counted as evidence. That was undone: a test of
the change showed that echoes and delayed alerts of one second then raised cancelled emergencies and moved tracks back.

**Test.** `DeviceTimesTest.alertOfAStoppedClockIsNewAfterACancellationWithTheSameTime` and
`AlertCopiesTest.recentlyStoppedClockRaisesAndCancelsEachAlert`. `alertOfAStoppedClockIsNewWithoutACancellation` and
`alertOfAStoppedClockIsNewAtAnotherPosition` are expected to fail.

**Cost.** If a cancellation repeats its alert's time, a copy of that alert from the same source over 5 s later raises it again.
Those events are identical to a stopped clock's, and a lost emergency is worse. The test of this cost,
`lateCopyStaysACopyAfterACancellationThatStatesTheSameSecond`, is expected to fail.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. An alert that is received again over 5 s later, and whose cancellation states the same time, is shown with `order_uncertain` at any feed. A stopped clock's new alert and a late copy are the same requests. Only an operator ends it, because a further cancellation can be a copy too. `AlertCopiesTest.laterAlertsOfAStoppedClockAreUncertainUntilAnOperatorEndsThem` runs them.
