# BF6: a decision about a merged track that arrives after its separation misses the alias

Found by an independent test of the fixes to merges.

**How it showed.** An operator amends a merged track, or cancels its alert, and the request is delayed until the alias has been separated. It was `saved` for the id
that it named. The other id lacked the amendment, and kept its alert.

**Cause.** The owner copies a decision to the aliases whose facts it holds. A separated alias is in another shard.

**Fix.** The post that takes the request completes it (`LateDecisions`). If its id was merged at the time of the decision, the post waits until its picture has
the result's version. `MergesAtTime` reads the ids of that time from the aliases' merges, whose start and origin enclose the time in which they were one track. Each separated
part gets a copy with the same time. The result is `unknown` until the copies have results, so a client's repetition completes it after a crash. No format changes.

| Option | Result |
| --- | --- |
| The former primary reopens the separation, as first planned | Rejected by reasoning. It serves only requests that name the primary, and one level of a chain. |
| The aliases' owners copy amendments whose times lie within a former merge | Rejected by reasoning. An inherited amendment has such a time without having concerned that merge. |
| Copies to the ids that the picture shows, without waiting | Rejected by reasoning. After an outage, the picture shows merges that ended before the decision. |
| A field for the merge's end | A packed record has at most 8 components, and `MergeState` has 8. |

A second separation raised the origin, and so would have extended the interval. It now moves the start too, which leaves the interval empty.

**Earlier merges.** An alias has one `MergeState` for each primary. A second separation, a new merge with that primary and the alias's reuse overwrote it, so a late decision still missed the other id.
`FormerMerges` now keeps each such period for an expiry time, as a separated merge whose primary names no track. A new component of `TrackFacts` was rejected: transfers, exports, recoveries and
the limit of 32 merges already handle this form. `MergedIdsOrderTest.lateDecisionsReachTheIdsOfTheirTimeAfterAFurtherChange` shows it, and `TrackModel` no longer forgets a merge.

**Stale marks (REC8).** An independent check of a record of requests found that a sensor's late stale mark left its own emergency at the separated alias. It is now copied as a cancellation, as within a
merged track (`MergedIdsOrderTest.lateStaleMarkEndsItsSensorsAlertAtASeparatedAlias`).

**A slow clock (MG5).** An independent test found that a cancellation from a sensor with a slow clock looked late, and ended the emergency of an id that had been separated. Each ingress now measures its
senders' clocks from one report of each submission, and copies only if the merge lasted until the latest time that this allows. A sender without reports at that post is taken at its word.
`MergedIdsOrderTest.cancellationReachesASeparatedAliasOnlyIfItIsLateAndNotItsClock` runs both histories.

**Tests.** `MergedIdsOrderTest.amendmentOfTheMergedTrackThatArrivesAfterTheSeparationReachesBoth`, `cancellationThatArrivesAfterTheSeparationEndsTheAlertOfTheAlias` and
`lateAmendmentFromBetweenTwoSeparationsLeavesTheOtherId`. `TrackModel` now keeps the former merges, so `TrackModelTest` compares chains too.

**Cost.** The result of a late decision about a merged track waits for the post's picture, and is `unknown` while that lags by more than the deadline. It needs cluster version 8.
