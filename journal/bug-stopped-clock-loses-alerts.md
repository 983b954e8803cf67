# A device whose clock had just stopped lost every emergency after its first

**Found by** an independent test of the clients and connectors.

**How it showed.** A device stated one constant time, from 20 s to 20 hours ago. It raised an emergency and cancelled it.
Its next one was `superseded`.

**Cause.** A feed dated an alert by its receipt only if it was over 22 hours old, so a younger time made every alert a copy.

**Fix.** A feed takes the clock for stopped once an alert's source states the same time with another type or position, or
a delete states it over 1 s later. It then dates that source's alerts by their receipt. The owner no longer takes such an
alert for a late copy.

**Limit.** As with [a slow clock](bug-slow-clock-after-removal.md), a feed that has not received the first alert has no
such evidence.

**Test.** `alertOfAStoppedClockIsNewAfterACancellationWithTheSameTime` and
`alertWithTheSameTimeIsNewIfItsSourceChangesTheTypeOrThePosition` in `DeviceTimesTest`, and
`AlertCopiesTest.recentlyStoppedClockRaisesAndCancelsEachAlert`.

**Cost.** If a cancellation repeats its alert's time, a later copy of that alert from the same source raises it again.
