# The stored clock corrections misordered alerts

**Found by** the independent test of [those corrections](bug-wrong-clock-copy.md).

**How it showed.** Copies of yesterday's alert and cancellation ended today's alert. A new alert was lost after a
cancellation from a faster clock, and after the drop of a stopped clock's first alert. A delete from a clock 20 s ahead
lost to an alert from one an hour ahead. The copy of a 15-minute beacon and its cancellation left the alert active.

**Cause.** Any two wrong times counted as times of one clock, and equal times as a copy.

**Fix.** An event that states an earlier time than a correct clock's active alert is superseded. A removal orders alerts
only if a stored alert has its clock error. An event counts as earlier only with a delay of at most 10 minutes. A copy
must have the same position, and no correction from before a backward step of the clock identifies one.

**Test.** `AlertCopiesTest`.

**Cost.** Five bytes per stored correction.
