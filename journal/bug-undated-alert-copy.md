# An undated copy of an active alert moved its track back

**Found by** the independent test of the new order of requests.

**How it showed.** A resent undated report with the type of the active alert moved the track back by 670 m.

**Cause.** The first version of the alert state hid the alert from the check for copies, which then took each copy for a
new alert.

**Fix.** The alert is hidden only from ordinary reports.

**Test.** `RequestOrderTest.delayedUndatedCopyOfAnActiveAlertDoesNotMoveTheTrackBack`.

**Cost.** None.
