# Weaker tests and remainders after the first fixes of 0.5.0

Two independent reviews compared every changed test with `cff2d20a`, by reading. The checks that they found weaker have been restored.

## Known remainders without a test

- An import that is merged at its origin has `unshared_by` and no `merged_into`.
- An outage can change which of several sensors moves a track. Under overload, a retry keeps only a track's last position and values.
- A restore of 40,000 tracks with two sensors saved no report for 36 s on an overloaded machine. The limit that followed was only simulated.
- One federated simulation on an uncommitted build showed a dropped import as live again, without its operator's drop. Its seed, 56409, passes on the
  commits before and after. The guess is a restatement from a gateway with an older picture.
- `ReplicaAnswer` is one message, whatever its size.
- Not tried: gateways that have relocated to radios, a forced roster that restores a wider export filter, and outbox entries in a restored backup.
- At `22a547a0`, `lab simulate --federation --seed 56409` shows a dropped import again. Both members of its shard at the exporter lost their disks, and the gateway that took over had never shown the drop. Whether the drop
  itself was lost there is not established.

## Checks that are weaker than at `112a7c4d`

An independent review compared every changed test, by reading. These have not been restored.

| Test | What is no longer checked | Smallest restoring change |
| --- | --- | --- |
| `DegradedLinksTest.overloadedSlowLinkAcceptsOrRefusesNearlyEveryReport` | The 95% bound from 25 s after the link's fall. The home shards now return later, and the window was moved to 5 s after the second return, at 33 to 39 s and at most 85 s. The expected failure beside it covers only seed 1 and the first return. | Assert the bound also from 25 s until the first return, and between the returns except for 5 s after each grant. |
| `TrackChecker.followsSeparation` | `superseded` positions that are shown directly after any tombstone, including an expiry's, if the id can be an alias. With `auto_merge`, every id can. No separation is required, and no test covers this exemption. | Require a `MergeSeen` of that id, or another id's version with one of its positions, before the tombstone. Add a negative case to `HistoryCheckerTest`. |
| `TrackChecker.checkStep` (`Separations`), on which `ConsolePicture` now relies for sampled tracks | A fall of the observation time while the alias is still merged passes if the alias returns at any later time of the run. Every tombstone of a possible alias that ever returns, also after an expiry, permits 5 more unchanged versions. | Accept a fall, and the further versions, only within a bounded time of that alias's return. |
| `MergesConverge` | That every id's label is shown. A label is excused if the track's own facts say that its source has lapsed, so a product that stops recording a source's reports after the faults can pass. | Take each source's last saved report from the workload, or require each label to be shown at least once at each post. |
| `MonotonicPicture`, `SavedNeverLost` (`TrackMembers.hasPositionLeft`) | If the shown position is a former alias's, any change of the merges excuses a fall, even a new merge. Before, a merge had to end. Both are stricter otherwise. | Also require that an active link has ended or restarted, or that an inactive one has appeared. |
| `ApplyQueueTest.slowPostShortensItsTurns` (was `slowPostShortensItsRounds`) | That a slow post shortens its work from the second poll. The bound now applies only after a whole backlog of 10,000 tracks, which may take 30 s. | Assert during the first backlog that no poll exceeds the first, and that polls are halved once the turns that started together have finished. |
| `TakeoverTimeTest.ownerIsLostWhileItHandsOffItsShards` | That the case of 2,000 ms stalls a shard at all. The limit of 5 s is unchanged. | Require a stall whenever the drained owner still holds a role at its loss. |
| `BacklogHoldTest` | That a link which is never idle defers nothing without a catch-up | Run `backlogOfAShortInterruptionIsNotDeferred` also with a change in every frame. |
| `RadioCatchUpTest` (new) | Its p99 reached 4.2 s against 4 s, and its radio then became a non-voter, with a limit of 3 s. | Run it with a voter too. |

`StallLimitTest.ownerIsCutFromBothStandbys` passed then and is now an expected failure, with a second test that bounds its stall at 5.4 s. `SuspendedPostTest` bounds each seed's correction at 1.5 s, and no longer at 250 ms.
