# R4: a withdrawal covers a report that has followed it

Found by the project's own records. Fixed for drops and delayed withdrawals, and open otherwise.

**How it shows.** A drop or a withdrawal also covered every saved report that another clock dated up to 5 s later. A track whose last report fell in
that time stayed dropped or stale.

**Cause.** A sensor's clock may be 5 s ahead, so an operator can have seen such a report.

**Fix.** `ClockLeads` measures by how much each source has dated its reports after their arrival. A report that must have arrived after the drop's
decision, or after the withdrawal's receipt, is no longer covered. `AlertEndingsTest.dropCoversALaterReportOnlyIfItsSensorsClockIsAhead` shows it.

**What remains.** A withdrawal states 10 s and is received at 14 s, and another source's report states 13 s. If the withdrawal was delayed, the report
followed it. If its sender's clock is 4 s slow, it followed the report. Both histories have the same bytes and receipts. The owner assumes the second,
because a stale mark would otherwise never apply to a track that a better clock reports. The old rule also holds for an alias's or a federate's
reports, and for 5 s after a takeover, because the owner has not measured those.

**Test.** `AlertEndingsTest.delayedWithdrawalLeavesALaterReport` is an expected failure.
