# An alias's ended alert returned at its separation

**Found by** `TrackModelTest` with the cluster seed 103, which had been removed when its earlier failure was fixed. An independent review asked for it back.

**How it showed.** In history 10395, an id with an evacuation alert is merged, the alert is cancelled, and the track is later dropped. When the primary was reused, the
alias returned with that alert. The model was right.

**Cause.** An alias's tombstone keeps the alerts from before its merge, and learns at the separation which of them have ended. The primary had meanwhile reached its limit of
events, and had evicted both the alert and its cancellation.

**Fix.** `FactLimits` evicts each source's newest alert of an alias after all removals. The removal that has ended it was already kept for as long as the alert.

| Option | Result |
| --- | --- |
| The alias ends each alert that its primary does not return | Rejected by reasoning. It would lose an alert that the alias accepted during the merge's steps. |
| The tombstone gives up its alerts once the primary has them | Rejected by reasoning. They are the only copy after the loss of the primary's group. |

**Test.** `MergedIdsTest.endedAlertOfAnAliasStaysEndedAfterManyOtherEvents`, and `TrackModelTest.postsShowNoIdThatTheModelHides` with that seed.

**Cost.** At the limit, a merged track forgets an old removal a little earlier.
