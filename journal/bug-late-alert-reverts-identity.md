# A late alert reverted a later affiliation and name

**Found by** the independent test of the new order of requests.

**How it showed.** An alert from before a coarse `hostile` report and a name restored `friend` and the old label.

**Cause.** Alerts skipped the removal of values that later requests had replaced.

**Fix.** They no longer do. Only their type always applies.

**Test.** `RequestOrderTest.lateAlertLeavesALaterAffiliationAndName`.

**Cost.** None.
