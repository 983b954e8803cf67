# A replay merged an alert into the next position

**Found by** an independent test of the clients and connectors.

**How it showed.** Of ten alerts that were each followed by a position within 100 ms of replay time, two were raised,
with exit status 0.

**Cause.** `ReplayScheduler` merges a track's reports of one time unit, and the later CoT type replaced the alert's.

**Fix.** An alert is merged only with its own repetition. A post's live feeds already keep alerts apart, and undated
reports, which are merged too, are never alerts.

**Test.** `ReplaySchedulerTest.alertIsNotMergedWithPositions`.

**Cost.** Each alert between positions can delay a fast replay by 200 ms.
