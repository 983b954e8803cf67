# A removal revived an expired alert

**Found by** seed 41280 of the simulator, at `0de30137`.

**How it showed.** A track that only an alert had kept live expired. A delayed stale mark from before the alert was then `saved`, and every
post showed the emergency again until the next expiry check.

**Cause.** `Sequencer.hasReturned` took an expired track for returned if no report followed its drop time. That holds from the start
for a track of alerts alone, and after any later drop.

**Fix.** A drop or a withdrawal never revives an expired track. Its facts are still stored.

**Test.** `AlertCopiesTest.removalThatLeavesAnExpiredAlertDoesNotReviveIt`.

**Cost.** None.
