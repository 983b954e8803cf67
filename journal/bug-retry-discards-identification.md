# A feed discarded an identification during an outage (partly open)

**Found by** an independent test of the clients and connectors.

**How it showed.** While their post was cut off for 18 s, a second source identified a radar's tracks as hostile. After
the outage the tracks were unknown and had no label.

**Cause.** A feed kept one report per track for its retry, so the radar's next position replaced the identification.

**Fix.** A feed keeps each source's newest report of a track, and also its first if another source's report followed that.
It retries them in their order of arrival.

**What remains.** A source's later report without a callsign still replaces its earlier one with a callsign, and a type that
only a replaced report stated is lost. A CoT name without a fix is lost too if it is retried before the report that creates its track.
A conflict stays if only a replaced report resolved it (`reportThatResolvesAConflictIsRetried`, expected to fail). An independent test
found 4 such sequences among 2,900 that were right before the fix, and 299 that are right only with it.

**Tried.** Independent tests of the changes rejected three attempts.

- A label that was copied into the later report escaped the owner's checks of its own report, and replaced a later name.
- With one report per source in the order of the last arrivals, a track's second source set its identity.
- In the order of the first arrivals, another source's older report followed the newest, and turned a hostile track back to unknown.

**Test.** `reportDoesNotReplaceAnotherSourcesReportThatWaitsForItsRetry` and
`alternatingSourcesRetryTheirFirstAndNewestReportsInOrderOfArrival` in `FeedSubmitterTest`. Its
`reportKeepsTheLabelOfTheUnsavedReportThatItReplaces` is expected to fail. Of 2,800 random sequences on three real posts, 136
ended differently with an outage than without one, against 148 with the third attempt and 233 before any fix (one run each).
Of 5,300 longer ones, 268 did, against 289 with the third attempt; 2 of the 268 had ended correctly with it.

**Cost.** After an outage a feed submits up to two reports per source of a track, and [its limit](bug-retry-table-loses-alerts.md) counts each.
