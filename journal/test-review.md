# Review of changed tests and of the documents

A model that wrote none of the changes reviewed them at `335d3b19`.

## Changes to existing tests

| Change | Verdict |
| --- | --- |
| `39ae7ecb..335d3b19`, except the next three rows | They only add cases, faults or assertions. |
| `TakClientIT` dates a delete by the millisecond. | Justified. A time in whole seconds could precede the amendment. The assertions are the same. |
| `StallMeter` can leave out shards. | Only a new test does so, and the expected failure for all shards remains. |
| `LagLimitTest.busyRadioLosesDatagrams` became an expected failure. | Its bound, seeds and load are the same, and the README lists the bug. |
| `CodeLengthTest` allows a coordinate one more bit. | Justified. [Half the step](bug-rounding-moves-track-back.md) adds one bit of entropy, so the margin is the same. |
| `RecordSorterTest` no longer checks a replay's start. | Justified. That logic left the class, and `FeedRunTest` checks both the earliest record and an early outlier. |
| K84: the backlog of `WatchedTracksTest` was no longer a burst. | Restored beside the new backlog for seven of the eight original tests, which pass with both. |

The eighth is `tracksThatLeftNewFilterLongAgoDoNotWaitForBacklog`. With a burst and a lost relay, the stale tracks are gone before
the filter is set, so its precondition fails. It needs the new backlog to test anything.

## Reverted fixes

Single hunks of nine commits on the track rules were reverted in `core`, and each commit's own tests in `core` were run. Of 124 hunks, 49
no longer applied or did not compile alone, 48 failed a test, and 27 failed none.

- Two of the 27 fail a test of another module.
- Eleven now fail new cases in `TimeUnitOrderTest`, `LastingRemovalsTest`, `ReversibleExpiryTest`, `UnknownTrackDropTest` and `TrackCodecTest`.
- Six appear to change no behaviour alone.
- Eight have not been seen to fail any test, but most tests of other modules were not run against them. They are the exact comparison in
  `DeviceClockRules.resolveTime`, the order of eviction in `ShardLog.addOperation`, `isShared` in `ChangedValueMerge`, the call of
  `UndatedRemovals` in `ShardMember`, repeated tombstones in `ShardScanner`, `firstExpiryCheckMillis` in `Sequencer`, and two in `ClusterClock`.

Five fixes of the links were reverted. `StandbyLagTest`, `RateEstimatorTest`, `OverloadTest` and `LagLimitTest` each detect one.
`LagLimitTest.relayOnlySends` passes without
the early report of a post that receives nothing, so `FailureDetectorTest` now checks that report, and fails without it.

## Documents

The 17 contradictions and 11 weaker promises from the review of 0.2.0 were compared with the present text. Two contradictions remained
in part. The README gave an experimental build's figures for 96 posts as the product's, and the guarantees did not say that `field` misses
2 s at the promised rate. The guarantees' exceptions also lacked several known issues, and the codec's field figures predated the new
rounding. All are corrected. The weaker promises are disclosed, but most remain as limits or known issues.
