# History reads omitted versions and endings (US1, US4, US5, US8, US9, US10, R6)

Found by an independent review of an incident.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| US1 | A slow read answered 200 without the versions of a file that the budget had deleted. | The reader logged the error and continued, after the gaps were sent. | The read fails: 503, or a closed connection once it has started. Keeping the files open would let a slow client defeat the disk budget. |
| US4 | A track that was dropped while the post was down stayed an emergency. | A segment's first picture has no tombstones. | Its last recorded version is repeated with `dropped` and `after_gap`. The real tombstone can have been collected. |
| US5 | A filtered history had an alert but not its end. | Each version was filtered alone. | The first version that no longer matches is sent, with `leave` unless it is a drop. |
| US8 | A past picture had the present state's headers. | The route sets them for every answer. | They are removed. The archive stores no state. |
| US9 | A revived track was `compacted`. | The scan forgot a drop's version. | It keeps the last 65,536. |
| US10 | A time with an offset got 400. | The parser took only UTC. | `OffsetDateTime` parses it. |
| R6 | A power loss cost whatever the kernel had not written. | Nothing was synced. | A sync every 5 s, and at a segment's end. |

US11 and US12 were omissions in the manual: the announced `lag_ms`, and the minimum of `history_max_mib`.

**Tests.** `TrackArchiveTest` and `HistoryApiTest`. `damageCostsOnlyTheRestOfItsSegment` now excludes the damage first, as the endpoint does.

**Cost.** One more sync per post in 5 s, for which a sync of the log can wait. A read keeps each track's previous state instead of its version.
