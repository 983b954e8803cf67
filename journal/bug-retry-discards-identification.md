# A feed discarded an identification during an outage (partly open)

**Found by** an independent test of the clients and connectors.

**How it showed.** While their post was cut off for 18 s, a second source identified a radar's tracks as hostile. After
the outage the tracks were unknown and had no label.

**Cause.** A feed kept one report per track for its retry, so the radar's next position replaced the identification.

**Fix.** A feed keeps one report per track and source, and retries them in the order in which the sources first reported.

**What remains.** A source's later report without a callsign still replaces its earlier one with a callsign. A CoT
name without a fix is lost too if it is retried before the report that creates its track. A report must not overtake a
waiting request of another kind, so beside one the sources are retried in the order of their last reports.

**Tried.** Copying that label into the later report was undone. A test of the change showed that the label then escaped the
owner's checks of its own report, and replaced a later name.

**Test.** `reportDoesNotReplaceAnotherSourcesReportThatWaitsForItsRetry` in `FeedSubmitterTest`. Its
`reportKeepsTheLabelOfTheUnsavedReportThatItReplaces` and `firstSourceIsRetriedFirstAlsoBesideAnAlert` are expected to
fail.

**Cost.** After an outage a feed submits one report per source of a track, and [its limit](bug-retry-table-loses-alerts.md) counts each.
