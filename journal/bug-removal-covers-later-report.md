# R4: a withdrawal covers a report that has followed it

Found by the project's own records. Fixed where the clocks are measured, refused over the API where they are not, and open otherwise.

**How it shows.** A drop or a withdrawal also covered every saved report that another clock dated up to 5 s later. A track whose last report fell in
that time stayed dropped or stale.

**Cause.** A sensor's clock may be 5 s ahead, so an operator can have seen such a report.

**Fix.** `ClockLeads` measures by how much each source has dated its reports after their arrival. A report that must have arrived after the drop's
decision, or after the withdrawal's receipt, is no longer covered. `AlertEndingsTest.dropCoversALaterReportOnlyIfItsSensorsClockIsAhead` shows it.

**A withdrawal's clock.** A withdrawal states 10 s and is received at 14 s, and another source's report states 13 s. If the withdrawal was delayed, the report
followed it. If its sender's clock is 4 s slow, it followed the report. `ClockLeads` now also keeps the smallest delay of each source's reports in the last one to two
minutes, which bounds how slow its clock is. `AlertEndingsTest.withdrawalCoversALaterReportOnlyIfItsSendersClockIsSlow` runs both histories. That costs each report one look-up in a small map.

**Aliases, federates and retries.** Their reports were not measured, so every removal covered them. `ClockLeads` now reads them too
(`MergedIdsOrderTest.lateDropOfAnAliasLeavesItsReportThatFollowedTheDrop`).

**An unknown clock.** If the sender has reported nothing to that shard, both histories have the same bytes and receipts, and no rule can answer both. Where the answer depends on it,
an API client now gets `ambiguous_order` and can send the present time. `AlertEndingsTest.withdrawalOfAnUnknownClockIsRefusedIfALaterReportDependsOnThatClock` runs both histories.
A withdrawal of a track with an alert is never refused, because it can be the cancellation.

**What remains.** The owner still assumes the slow clock for such a track, for a feed's sender without measurements, and for every CoT connection, which can relay several clocks. For reports from before a takeover, and up to
5 s after it, it assumes a fast one.

| Option for those | Result |
| --- | --- |
| A refusal | Rejected by reasoning. A feed's sender learns no result, and a slow device is far more common than a delayed delete. |
| Keeping the track, with a mark | Rejected by reasoning. A slow TAK device's delete would return to it as a marked symbol. |
| Storing the measurements in the shard | Not tried. It would decide only the takeover. |

**Test.** `AlertEndingsTest` has an expected failure for a feed, for a track with an alert, and for a takeover.
