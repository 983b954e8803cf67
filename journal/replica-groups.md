# Replica groups

A pair stopped its shard after any two faults, and named a standby before that held the log. `Succession`, the search through
earlier pairs and eight kinds of transfer all served that gap. A grant now names an owner and one or two standbys, an update is saved
once all hold it, and a post is named only once it holds the log. Any member can then continue, and no grant needs a predecessor.
[Architecture](../docs/architecture.md#takeover) describes the result.

## Decisions

- **All members, not two of three.** One survivor must know every saved update. `model/group.pml -DONE_NOTICE` loses one otherwise.
- **The gate** adds a member without a pause. The owner marks its later entries, and the first standby gives notice of those only once the
  candidate has synced them. It was model-checked first. The gate must stay closed after a proposal (`-DOPEN_AFTER_PROPOSAL`).
- **One member runs the vote.** Three members that all propose defeat each other's ballots. With delegation, and with the voters
  telling the members what they accept, a loss during a move between geostationary posts stalls for 4.9 s instead of 7.7 s.
- **A second standby is no radio,** nor a post that takes compacted streams, because each save would wait for it. The exception is
  [a quorum of radios](bug-radio-majority-stalls.md).
- **Restarted members** need two disks that ran in the epoch, or the answers of all members, or a clean stop. That is stricter than
  any two answers, because an empty disk says nothing.
- **A forced recovery names standbys without the log.** It promises no earlier update, and a survivor repeats it.
- **New rosters have an odd number of voters,** so that one side of a partition has a quorum. Four stay four: with three, a start needs all.
- **Grants of formats 1 to 3** become groups of two. Their predecessors become `formerHolders`, which only a start from disks reads.

## Shorter stalls

All figures are simulated. At full scale, the second double loss of a shortened `double-loss` stalled 12 shards for 4.1 to 6.0 s.

| Cause in the trace | Change | Gain |
| --- | --- | --- |
| After a standby's removal, the waiting updates were saved only by the start of the next epoch. | The grant saves what its members hold. `group.pml` has the rule. | One hop until they are saved, and a round trip until their results |
| With the first ballot's owner lost, a geostationary owner ran both phases. | The nearest member runs them. | Two phases of 0.65 s in place of 1.15 s |
| An owner had prepared a ballot on a full link, and left the vote to a standby whose ballot that had defeated. | The holder of the highest ballot runs the vote. | One phase: 1.2 s |
| A lone radio prepared only after its copy, although no relay would run its vote. | It prepares during the copy. | 1.1 s in that trace, by calculation |
| After the fall of a link, a dropped segment waited 7.5 s for its retransmission, and either end replaced the other. | That wait starts 4 s after the fall is known. | One false takeover in `DegradedLinksTest` |

`PartnerMonitor` now gives the verdict on a peer, and `Placement` decides whether another post can do its work. `MemberHealth` is gone, and
eight time constants follow from others.

## Defects found while building it

| Found by | Defect |
| --- | --- |
| Simulator | A late entry of the previous epoch was decoded against a log that a transfer had replaced. |
| Simulator | An impaired owner renewed its grant faster than its only standby could copy the log for a takeover, for ever. |
| Simulator | A checkpoint in the middle of a batch stored working facts, which reversed a later naming after a restart (`RolesTest`). |
| Simulator | A relay that split a forwarded retry changed its tag, so a saved report was answered `superseded`. |
| Scripted tests | On slow disks the gate opened at each late acknowledgement, so moves took minutes. Three older races appeared: a slow disk recovered by chance, a radio left its relay after its own outage of 0.7 s, and early radios all chose one backup. |
| Scripted tests | A second standby that became the first lacked the entries that it had omitted. Live batches of a copy filled a radio's link. |
| Review | A sealed standby installed its epoch's start. A restarted candidate deleted its log. A successor lacked the log of a forced recovery. |

## Costs

- An owner sends each update twice. Its uplink carried 85% of 3 Mbit/s in `LogReplicationLoadTest.forwardersCarry...`.
- A lone member copies before its vote, where a pair did both at once. That adds a round trip: takeovers between geostationary posts
  took up to 6.5 s with `standby_count = 1` (measured before the vote was delegated), and [radios](bug-radio-majority-stalls.md) miss the bound by more than before.
- A second standby whose link cannot carry the logs lags by 10.8 s before it gets compacted streams, against under 10 s as a follower.

`lab simulate-scenario --scale 0.03`, one seed each, with `standby_count` 1 and 2. At that load, notices are much of the traffic.

| Scenario | Submit to shown, p50 | p99 | Longest stall | Failed reports | Busiest satellite uplink |
| --- | --- | --- | --- | --- | --- |
| `brigade` | 666, 676 ms | 1.03, 1.03 s | 2.3, 2.5 s | 0.03, 0.03% | 4.6, 7.0% |
| `double-loss` | 663, 699 ms | 1.77, 1.85 s | 6.0, 3.7 s | 0, 0 | 13, 16% |
| `area-jamming` | 687, 731 ms | 42, 2.3 s | 60, 6.9 s | 4.5, 2.9% | 12, 16% |

The stall of 6.9 s [was a bug](bug-area-jamming-stalls.md).

`core/ownership` is not smaller: about 6,270 lines, against 6,208 before.

## Planted bugs

Eleven patches in `lab/planted-bugs` break one rule each, and seeds or `ReplicaGroupTest` find them. Two more were not found in 120 seeds, because a second
safeguard hides each: a notice after the next grant, and a lower log that replaces a higher one. `RolesTest` finds those.

A later run of all 19 patches, with the scripted tests and 300 seeds, missed `no-incarnation-vector`. `voteOfWipedVoterDoesNotDecideSecondGrant`
had become vacuous: its cut now came between the standby's copy and its proposal. With a new script it finds the bug again.

## Changed tests

| Change | Tests |
| --- | --- |
| Deleted with their classes | `LogSearchTest`, `LongLineageTest`, `SnapshotReferenceTest`, `ShardMemberTest`, `SnapshotBackpressureTest`. `RestartedLogsTest`, `GrantTest` and `ShardSenderTest` cover the successors. |
| Run with `standby_count = 1`, because their script needs the loss of a whole group or names one standby | All or some of `ClusterChangesTest`, `ControlTrafficTest`, `CopiedDisksTest`, `DegradedOwnerTest`, `DuplicateProcessTest`, `FencedResultsTest`, `ForcedRosterTest`, `FullDiskStartTest`, `HazardousExecutionsTest`, `LagLimitTest`, `LostStandbyTailTest`, `OutdatedRosterTest`, `RestartWithoutPartnerTest`, `RestorationTest`, `RetainedDropTest`, `ReturningPostTest`, `SmallClusterTest`, `SoleVoterTest`, `StalledVoterTest`, `StandbyLagTest`, `StandbyLossTest`, `StoredPictureLagTest`, `WrongClocksTest` |
| Expect another successor, epoch or transfer | `ClusterChangesTest`, `ControlTrafficTest`, `DegradedLinksTest`, `HazardousExecutionsTest`, `PeerInputTest`, `ConversionTest`, `ReconfigurationTest` (was `SuccessionTest`), `RelayFailureTest`, `SealNoticeTest`, `ShardTransferTest`, `SlowMemberTest`, `StandbyLagTest`, `TakeoverTimeTest` |
| Keep their bound with `standby_count = 1`, and have a wider one with 2 | `PlacementTest` (byte ratio 2.0 and 2.5; it measures 2.05) |
| Had a wider bound with 2, and have their old one again | `DegradedLinksTest` and `LagLimitTest` (lag 10 s), `LogReplicationLoadTest` (85% of the uplink), `PlacementTest` (settled in 40 s), `RadioPartitionTest` (grants known in 3.5 s) |
| No longer expected to fail | The tests of `crash-without-partner`, `pair-cut-off-together`, `gray-failure-takeover`, `post-lost-during-move` and `unpublished-updates` |

## At full scale

[Performance](../docs/performance.md) compares this version with 0.3.0 on real processes. `brigade` is slower at radios, and `field` has 23 to 46
stalls of over 5 s per run. Neither was traced, no test shows them, and `standby_count = 1` was not run there, so the share of the second standby is
unknown. In `field`, the satellite uplinks peak at 97 to 99.5% in both versions, and an owner now sends each update twice. The simulated runs
above, at a scale of 0.03, fill no link, and so showed neither.
