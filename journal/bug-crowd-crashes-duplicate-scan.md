# A crowd of tracks crashed the search for duplicates (LM4), which also ignored labels among rivals (TR20)

Found by independent tests of large loads and of track rules.

**How it showed.** One `GET /v1/duplicates` on 60,000 tracks within 600 m ended the post. With `auto_merge` the scan moved on and ended the next. Separately, a radar's track
joined two aircraft with different call signs into one.

**Cause.** Each track kept a match with up to 576 neighbours, in no budget. `hasRival` asked only whether two partners could be one object, and not whether their labels or squawks differ.

**Fix.** A track is compared with at most 48 others, and a scan keeps three matches per track. A track with a skipped neighbour is in no pair, because that neighbour can be its rival.
The scan reserves its memory in [`SpareHeap`](heap-shares.md); without room it pauses, and the request gets 503. Partners with different labels or squawks are rivals.

**Tests.** `DuplicateDetectorTest.crowdIsSkippedAndHidesNoPairElsewhere`, `radarTrackThatFitsTwoNamedAircraftMergesWithNeither` and `SpareHeapTest`.

**Cost.** No duplicate is suggested inside such a crowd.
