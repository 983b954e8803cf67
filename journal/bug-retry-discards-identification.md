# A feed discarded an identification during an outage

**Found by** an independent test of the clients and connectors.

**How it showed.** While their post was cut off for 18 s, a second source identified a radar's tracks as hostile. After
the outage the tracks were unknown and had no label.

**Cause.** A feed kept one report per track for its retry, so the radar's next position replaced the identification.

**Fix.** A feed keeps one report per track and source. A report without a label takes that of the unsaved report which it
replaces.

**Test.** `reportDoesNotReplaceAnotherSourcesReportThatWaitsForItsRetry` and
`reportKeepsTheLabelOfTheUnsavedReportThatItReplaces` in `FeedSubmitterTest`.

**Cost.** After an outage a feed submits one report per source of a track, and [its limit](bug-retry-table-loses-alerts.md) counts each.
