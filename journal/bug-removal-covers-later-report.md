# R4: a withdrawal covers a report that has followed it

Found by the project's own records. Fixed where the clocks are measured, and open otherwise.

**How it shows.** A drop or a withdrawal also covered every saved report that another clock dated up to 5 s later. A track whose last report fell in
that time stayed dropped or stale.

**Cause.** A sensor's clock may be 5 s ahead, so an operator can have seen such a report.

**Fix.** `ClockLeads` measures by how much each source has dated its reports after their arrival. A report that must have arrived after the drop's
decision, or after the withdrawal's receipt, is no longer covered. `AlertEndingsTest.dropCoversALaterReportOnlyIfItsSensorsClockIsAhead` shows it.

**A withdrawal's clock.** A withdrawal states 10 s and is received at 14 s, and another source's report states 13 s. If the withdrawal was delayed, the report
followed it. If its sender's clock is 4 s slow, it followed the report. `ClockLeads` now also keeps the smallest delay of each source's reports in the last one to two
minutes, which bounds how slow its clock is. `AlertEndingsTest.withdrawalCoversALaterReportOnlyIfItsSendersClockIsSlow` runs both histories. That costs each report one look-up in a small map.

**What remains.** If the sender has reported nothing to that shard, or is a CoT connection, which can relay several clocks, both histories have the same bytes and receipts. No rule
can then answer both. The owner assumes the slow clock, because the next report undoes a needless stale mark, and nothing restores a lost one. A refusal would lose
each withdrawal of a slow clock that 0.4.0 accepted. The same holds for an alias's or a federate's reports, and for 5 s after a takeover, because the owner has not measured those.

**Test.** `AlertEndingsTest.delayedWithdrawalOfAnUnknownClockLeavesALaterReport` is an expected failure.
