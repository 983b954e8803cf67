# Review of changed tests and of the documents

Models that wrote none of the changes reviewed them, at `335d3b19`, `35842198` and `f2101ac9`.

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

### Since `335d3b19`

| Change | Verdict |
| --- | --- |
| `LaterRequestNeverReversed` and `SingleValuePerVersion` know alerts without a fix and a slower sensor's description. | Justified: both are documented rules that only the added workload reaches. With the earlier workloads, seeds 1 to 700 also pass the earlier invariants. |
| `SingleValuePerVersion` accepted any saved report whose description alone was stored. | Eased, and restored: the result must now say that it omits the position. Seeds 1 to 700 pass. |
| Three uncertainties in `TrackApiTest` and `ArrivalTimeApiTest` rose by 1 s. | Justified. They are exact values of [a fix](bug-decision-superseded-after-cold-start.md), and no tolerances. |
| `MergedHistoriesTest` exempts 662 merges in which an alert outlasts a restored drop. | A bug that no test or known issue showed. It is now [an expected failure](bug-later-report-hides-restored-change.md), and the exemption is narrower. |
| It exempts 52 merges in which a dropped track stays. | Justified. A later alert or amendment supersedes a drop that arrives late. |
| It exempts 938 merges without a stale mark. | Justified. That withdrawal cancelled an alert where it was saved. A surplus mark was exempt too, and no longer is. |
| `SoleVoterTest` waits for a member, not a voter. | Justified. The added post votes once it runs, which the test now requires. |
| `RolledBackQuorumTest` runs `force-recover` if replaced voters have stopped a shard. | Justified. The guarantees require that after a quorum of empty disks. The test was an expected failure, and now also requires the saved track at every post. |
| All others | They add cases, follow a signature, or remove the mark of a fixed bug. |

### Since `35842198`

Each commit was read, because a test that is added and then eased does not show in the total difference.

| Change | Verdict |
| --- | --- |
| `LagIsReported` exempts a missing track whose last shown version can have ended. | Justified by reading; seed 2030 was not run again. The lag was dated by that version, which a post may rightly lack. Every shown version is in the history, so the check resumes once any post shows the new one. |
| `AbandonedDiskTest` checked only one post's track ids after an early return. | Eased, and restored: every post must show the last saved observation and no abandoned track. Either symptom is the expected failure. |
| `RadioBrigadeTest` became an expected failure with other seeds and only the stall. | Eased, and restored: seed 2 with the whole checker still passes, and runs beside it. |
| `AisBacklogTest` hears its vessel before the pause, and lost a quiet sender's stall. | Eased with a narrowed fix. Both earlier workloads are restored as expected failures. The two other removed cases asserted the undone heuristic's wrong times. |
| `DeviceTimesTest` lost the alert of a stopped clock at another position. | Eased with an undone fix, and restored as an expected failure. |
| `FeedSubmitterTest` lost the checks that a retry brings back no old label. | Eased, and restored. Its expected failure accepts the label in any retry, which is what users need. |
| `ReportReaderTest` no longer expects `-` to mean east. | Justified. That result is a bug, and now an expected failure. |
| `RolledBackQuorumTest` stops every post for the remedy. | Justified. The earlier remedy [failed on real posts](bug-replaced-majority-starts-again.md), and the test has more assertions. |
| `RequestOrderTest` gives cached labels a time. | As strict. It follows the request's new field, and two expected failures now pass. |
| The mock of `AdminCommandsTest` answers `/readyz`; the console's fixtures have a request time and a clock. | As strict. No assertion changed, and the default clock is the same. |
| All others | They add cases, or remove the mark of a fixed bug. |

### Lines lost between `0de4f40` and `39ae7ecb`

| Change | Verdict |
| --- | --- |
| `AisDecoderTest` repeats a sentence for 600 s, not 20 times. | Eased. One of the five longer cases had returned as [an expected failure](bug-very-late-copy.md), and the other four now have. |
| `SbsDecoderTest` and `UndatedObservationsTest` lost a copy after 900 s; `AuditLogTest` lost the limit on refused actions. | Already restored, as tests or expected failures. |
| `ClusterChangesTest` crashes the owner after 1.5 s, not 2 s. | Justified. After 2 s the faster vote is decided, so the test's precondition fails. Its assertions are the same. |
| `SensorFeedIT` and `FeedFilesIT` no longer expect a repeated delete to drop a track again. | Justified. That was [a bug](bug-late-withdrawal.md), and `SensorFeedIT` now requires `superseded`. |
| `LocalContactsApiTest` and `scene.test.ts` end a contact with any saved state. | Justified and as exact. The earlier rule [hid a hostile track](bug-local-contact-remains.md). |
| `picture.test.ts` and `TrackPictureClientTest` expect other states after a failover. | As exact, and no version goes back. |
| `TakClientIT` ignores the removals of other tests' tracks. | Justified. A first picture now has them, and the test's own three ids still count. |
| `AccuracyRoundingTest` and `TakSessionTest` use half the step. | As strict, and a coordinate may no longer move back. |
| `SlowMemberTest`, `SealNoticeTest`, `StandbyLagTest`, `OverloadTest`, four scenarios, and the lab's checkers | Stricter. Their new exemptions concern only new kinds of request, or lie within the earlier tolerances. |
| All others | They follow a signature or a format number. |

### Since `33af1e0b`

| Change | Verdict |
| --- | --- |
| `LaterRequestNeverReversed` permits a withdrawal that ends an alert from before a removal. | The product is right, but the exemption was too wide, and is narrowed. Any submitted alert counted, also a refused or superseded one, and so did the sensor's own removal, which has no tolerance. It now needs an operator's drop and an alert that can have been applied between the two. |
| It permits a withdrawal after an ended alert without a fix. | Justified. In seed 8239 a delete is saved after a later alert and its cancellation, although the table in [tracks](../docs/tracks.md#order-of-requests) has it superseded. The track ends dropped, as it would in the order of their times. An active alert is still protected. |
| `OnlyAcceptedRequestsApplied` accepts an inherited position. | Justified by reading. The coordinates and the other values must each come from an accepted request of that track. After a forced recovery it no longer detects that an alert without a fix gave its time to an existing track's position; before one it does. |
| `SingleValuePerVersion` lets an alert supersede a drop. | Justified. It is the documented rule with the documented 5 s. |
| `LagIsReported` | Unchanged. Its two failing seeds were [a bug of the product](bug-pause-moves-cluster-time-back.md), and are now tests. |
| `RestoredIdentityTest` marks two passing cases as expected failures. | Eased with [an undone fix](bug-earlier-report-hides-restored-name.md) that lost saved data. Both keep their inputs and expected values, and the README lists the bug. |
| `FeedSubmitterTest` expects a source's first report to be retried too. | As exact. It compares the whole sequence, the first source still goes first, and its newest label goes last. |
| `OvertakenReportsTest` lost two cases and an assertion. | Eased with [an undone fix](bug-delayed-report-reverts-identity.md), and restored as expected failures. |
| `RequestOrderTest` and all others | They add cases, extract helpers, or remove the mark of a fixed bug. |

### The last changes of 0.4.0

These had had no review. Each was compared with its earlier form.

| Change | Verdict |
| --- | --- |
| `PreviewTest` checks a backup with seeds 1, 2 and 4, of which one must discard a preview, in place of seed 2 (`04e22451`). | As strict. Every seed keeps the invariant, and at `89cc696d` each discards six shards. A backup that verifies nothing fails it, and so does a relay that discards nothing. |
| `PreviewTest` waited up to 30 s for the lag to fall. | Eased, and restored. Three tests measure at their fixed time again. After the loss of an owner and the relay the lag is then 2.9 s, against 2.5 s. That was an expected failure until the radios' later changes, and the test of safety measures 5 s later. The original load no longer makes the radio busy. |
| Its set-up waits for the first load (`06a77864`). | Justified; it still requires previews. That load ends after 27 to 33 s, where 19 s had sufficed. |
| `SubmissionQueueTest` refuses after 2 s, not 1 s (`1da30ebe`). | It follows the product's constant exactly. The limits of 3.5 s and 4.8 s, on which the 5 s rest, are unchanged. |
| `LogReplicationTest` counts four sent states in place of any forwarded entry, and loses the owner's delivery in place of a forwarder's (`0d219c53`). | The first is stricter. The second keeps its assertions, and follows the owner's new duty. |
| `LogReplicationLoadTest` searches all pairs of posts for its cut (`121195fd`), and `OneWayRelayTest` shares a failure domain (`59cde545`). | Both restore a precondition, and keep their bounds. |
| `RelayTest` expects two senders, and no entries from a radio standby (`0d219c53`). | Both are exact values of the new rule. |
| Reproduction cases K3, N13, N19 and N43 | Justified. The first three only reach their unchanged check in the documented way, and the manual says that trace files are refused. |
| Reproduction case N28 accepts a 503 within the 5 s. | Weaker than `api.md`, which promises 200. `security.md` documents that answer, and nothing is submitted. |

These were reviewed as they landed.

| Change | Verdict |
| --- | --- |
| The lab's checker dates an alias's drop up to 5 s earlier, and accepts an import that left during an outage (`fe017bb6`). | Justified. The first covers every drop of a run with merges, but only for a console that never held the track. The second also covered own tracks, and was narrowed (`4eb2b7bd`). |
| `LaterRequestNeverReversed` lets a track expire by its held position (`80a09132`). | Justified. It is the documented rule, and alerts stay excluded. |
| `OnlyAcceptedRequestsApplied` accepts a deferred drop (`a99fc72e`). | Justified. It needs a shown alert, a superseded drop and its mark in the tombstone. |
| `WatchedTracksTest` and `SeedingTest` lose three posts, not two (`06a77864`). | They follow the second backup. The cases with two were restored beside them. |
| `PlacementTest` counts mirrors in place of bytes (`06a77864`). | Exact on the distribution, but no test now bounds the bytes that a backup receives. |
| `TakeoverTimeTest` bounds a radio's control bytes in place of all its bytes (`fda72eae`). | Justified. One phase of a brief vote exceeds the new bound, and would not exceed the old one. |
| `DegradedLinksTest` moves its window past a home shard's return (`bf831ce8`). | Eased. That window is now an expected failure (`715f2c9e`). |
| `OneWayRelayTest` passed at `c6f23dbc`, and is an expected failure again. | Its bound is unchanged, and the README lists it. |
| `BearerTest` split its failover under load, and the 3 s are an expected failure (`48a544b8`). | The bound is unchanged, but the test had passed before. The README lists it. |
| `FaultPhase` counts a third voter's empty disk as its one lost disk (`13f7fb08`). | Justified. The guarantees exclude that pair of faults. |
| `SingleValuePerVersion` accepts a saved drop in its deferred form (`47b4e123`). | Justified. Only that flag may differ. |
| `SavedNeverLost` accepts a tombstone as the version of a saved alert (`9386dd9f`, `edf2f6ef`). | The rule is right, but the second form is wider than its cause. It also accepts that version live at one post and dropped at another, which leaves that case to `SingleValuePerVersion`. |
| `MessageFormatTest` bounds an answer within a session (`2a54c43d`). | Justified. It follows the format, and bounds the answers of new and known owners. |
| `HeapSizerTest`, `StateHistoryTest`, `MirrorTest` and the texts of errors | They follow changed rules with exact values. |

### The independent checker of recorded requests

A correction was to make it accept a `saved` withdrawal whose version is a tombstone. The rule is right:
[tracks](../docs/tracks.md#order-of-requests) and the OpenAPI document state it, and no promise forbids it. The checker's
`T14_drop_has_cause` still reports a live track that such a withdrawal drops. The four lines themselves were not reviewed,
because the available copy lacks them. That copy therefore wrongly reports `G1_saved_operation_is_shown_value` for this case.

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
