# A repeated cancellation made a later alert uncertain

**Found by** `TrackModelTest`, in histories 50060 and 50735.

**How it showed.** An API client repeated an old cancellation. Another source's later alert of that kind became `order_uncertain`.

**Cause.** A track recognizes a repetition by the stored cancellation, and otherwise sees one that was stated before the alert and received after it. In the first history, a separated alias had fetched only the newest
cancellation of that kind, and then got the copy of an older one. In the second, the track was at its limit of events, and had evicted it.

**Fix.** A copy for a separated id exists only if its stated time is believed, so it now counts as received at that time. The last cancellation of each kind is evicted after the other removals.

**What remains.** At the limit of events, an older cancellation can still be forgotten. Its repetition then has the same bytes as a slow clock's new one, so the alert stays and is marked.

**Test.** `MergedIdsOrderTest.repeatedCancellationLeavesALaterAlertOfASeparatedAliasCertain` and `repeatedCancellationLeavesALaterAlertCertainAfterManyOtherEvents`.

**Cost.** An alert that was still on its way when a late cancellation was made stays uncertain at a separated id.
