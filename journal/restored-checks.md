# Restoring the checks that had been eased

A model that wrote none of these tests restored them, and compared every checker and invariant with `cff2d20a`.

## Eased during the first fixes of 0.5.0

| Check | Now | Result |
| --- | --- | --- |
| `DegradedLinksTest` | A third test has the 95% from 25 s after the fall again. | It fails for seeds 1 to 4, and is an expected failure of [the open bug](bug-slow-link-results-unknown.md). About a third of the reports end `unknown` from 24 to 38 s, so the loss begins with the copies, up to 7 s before the first grant. |
| `TrackChecker.followsSeparation` | The tombstone needs [evidence of a merge](cause-of-a-drop.md). | Passes |
| `Separations` | A fall needs an alias's return within 12 s. Each step of a separation or a repeated merge explains one unchanged version within 12 s of it. | Passes |
| `MergesConverge` | Each post must show each label at least once while it waits. | Passes |
| `TrackMembers.hasPositionLeft` | An active link must have ended or restarted, or an inactive one must have appeared. | Passes |
| `ApplyQueueTest` | No poll of the first backlog may apply more than one shard. | Passes. All 32 turns start together, so they cannot shrink. One shard was also the smallest round of 0.4.0, whose first round was longer. |
| `TakeoverTimeTest` | A stall is required whenever the owner has a role, and a new case loses it 10 ms before its last handoff. | Passes |
| `BacklogHoldTest`, `RadioCatchUpTest` | They have a link that is never idle, and a voter with the earlier 4 s. | Pass |
| `SuspendedPostTest` | It checks the stated lag every 10 ms from the resume on, where `LagIsReported` checks once a second. | Passes. The correction takes 130 to 1,330 ms in seeds 1 to 30, because it waits for every peer's heartbeat. So 250 ms held for seed 2 by chance, and one seed must still reach it. |

## Eased in 0.4.0

[R65 to R68](bug-superseded-drop-applies-later.md) and [R71](bug-recovery-tests-use-pairs.md) were restored earlier.

| Id | Check | Verdict |
| --- | --- | --- |
| R69 | Merges under successive wrong clocks | Restored. It found [two bugs](bug-successive-wrong-clocks-agree.md). |
| | A third voter beside a lost disk | Kept. Two empty disks of three are a quorum, which must wait for `admin restore`, so that phase cannot converge. `QuorumRollback` tests a quorum's loss with that remedy. |
| | A resumed process waits for its processor | Kept. A process with a limited processor had run its queued inputs at no cost in time, so this is the harder fault. |
| R70 | Drops are dated up to 5 s earlier | Only for a drop with [evidence of a merge](cause-of-a-drop.md), and no longer for every drop of such a run. |
| | Imports that left during an outage | Kept. It covers only border tracks that the agent never reported, and the exporter's filter can have ended them. |
| | Unchanged versions, and more `superseded` results | Kept for loads with several sensors, where a merge makes three versions and a second source yields for half the stale time. The versions of later separations and merges are now tied to their times. |
| | The 2 s are no violation | Kept. They are the figure `late_fraction` and the scenarios' targets, and `UNREPORTED_LAG` counts each late update that a post did not admit. The open bugs of radios would fail every full-size run otherwise. |
| R72 | `OneWayRelayTest`, `BearerTest`, `DegradedLinksTest` | The first passes again. The others have their bounds, and are expected failures of open bugs. |
| R73 | `PlacementTest` | It bounds the bytes again, at the original 60 to 100% for each of two mirrors. The ratios are 2.87 and 2.73. |
| R74 | `PreviewTest` | Restored: no wait in the set-up, and seeds 1 to 4. It passes. |
| R75 | `SuspendedPostTest` | Restored. It found [a remainder of the lag](bug-successive-wrong-clocks-agree.md#the-remainder-of-a-correction-r75). |
| | `TakeoverTimeTest` | It bounds all of the radio's bytes again, and passes. |
| | `SubmissionQueueTest` | Kept. It tests the product's constant exactly, and no promise names that wait. |
| R76 | K12 | Kept. Only destroyed posts held the later position, which is the limit R80, and the case fails without the mark. |
| | K32 | Weaker than the brief. It is [an open bug](bug-restart-withholds-stored-tracks.md) with an expected failure. |
| | N28 | Weaker than the first sentence of `api.md`, but its table of limits states that 503. Nothing is submitted, and the 5 s still apply. It was not run again. |
| | Inferred tombstones | Kept. A stream sends no version of a track that stays dropped, so no client can see them. |

## Checkers and invariants against `cff2d20a`

| Class | Verdict |
| --- | --- |
| `StallAnalyzer` | It was easier when the ingress changed during a stall, and is [now stricter](cause-of-a-drop.md#stalls-r56-r58). |
| `TrackChecker`, `ConsolePicture`, `MonotonicPicture`, `SavedNeverLost` | They accept a fall at a separation, because each id must return to its own position. Otherwise they are stricter. |
| `ImportsStepBackWithOrigin` | An import may step back, because it must equal its origin. Any fall of the origin in the whole run had excused that. The origin must now have left the same position. |
| `DecisionNeverReversed` | Stricter for a single id, where it checks each field. A merged track may lose only the decision of an id that has left. |
| `MergesConverge` | It accepts a label that has lapsed between two reports, if the post has shown it during that wait. |
| `SingleValuePerVersion` | Stricter for alerts and drops. It accepts a federate's later label after a saved clearing, because a clearing removes only the local one. It accepts `superseded` for a report that a removal covers on a revived track, because a repetition must change nothing. It does not check that this report is a repetition. |
| `LaterRequestNeverReversed`, `OnlyAcceptedRequestsApplied`, `Merges` | Stricter |
| `LivenessSimulation`, `FaultImpact`, `SimulatedProcess`, `SimulatedTransport`, `Machine`, `testing`, `scenarios/` | They only add figures, hooks, a load and targets. |

## Failures that had not been explained

| Id | Result |
| --- | --- |
| R59 | Not reproduced. The blank radios' sessions to 95 posts filled their uplinks, and no run of that size was made. |
| R60 | The first attempts' logs are gone. Five failed in their set-up, and K48's recorder was itself 1.2 s late, which fits [a lack of processor time](bug-processor-overload.md). |
| R61 | At `57598d28`, 40 of 40 seeds of `ownerHasShortOutages` stalled for at most 4.5 s, and 12 of 12 of `linkFallsToTheRateOfARadio` for at most 4.6 s. The five other tests are not named, and were not swept. |
| R62 | Neither build nor history was kept. Seed 77 passes in every `mvn verify`. |
| R63 | Both were defects of the tests: a browser aborts a navigation at a network change, and an earlier test's contacts kept the banner. This is from their commits, and was not run again. |
| R64 | The peak uplink rose between `aa692d20` and 0.4.0, when radios got [a second mirror](second-backup.md). After a relay's loss, [each new mirror takes 30% of the link](near-posts.md), which fits peaks of either 31% or about 60%. That is inferred, and was not measured. The `unknown` results of a slow link rise only while its home shards return, as above. The missing contact fits [the delay of the exchange](bug-first-unsaved-positions-shared-late.md), and was not reproduced. |
| FS2 | [A defect of the figure](bug-partition-latency-counts-next-outage.md) |
| FS3 | The understated lag has [a likely cause](bug-slow-standby-understates-lag.md), which is fixed. Its seed has no violation in the simulator at 1% of the load, where processing takes no time. The real run was not repeated. |

## Planted bugs

All 33 patches were applied to `e5f7b870`, by a runner that replaces classes in one JVM and repeats each failing seed or test without the patch.
The checks found 32. `stored-request-is-superseded` changed the answer to a repeated decision, and not what its header said, and no test of its list noticed.
That change is now `repeated-decision-is-superseded`, with a new case in `RequestOrderTest`. A new patch has the old name and breaks the stated rule.
At `6149a6e7`, the checks found all 34, and each of the 13 rules of a track has one. `lab/planted-bugs/check` itself ran for three of them.
