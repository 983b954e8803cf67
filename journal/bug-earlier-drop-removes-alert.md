# An earlier drop removed an alert without a fix

**Found by** the second independent test of the fixes.

**How it showed.** A drop that was decided 10 s before such an emergency removed it.

**Cause.** A drop was compared with the position, on the assumption that no alert is later than that.

**Fix.** The owner and the merge of generations also compare it with the alert's time.

**Test.** `RequestOrderTest.earlierDropLeavesAnAlertWithoutAFix`.

**Cost.** None.
