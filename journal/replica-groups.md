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

## A candidate that notifies the followers

The fast p99 of `brigade` had risen from 1.08 s to 1.14 to 1.29 s, and the stalls of the loss were blamed. A simulated trace counted the reports whose result took
over 1.4 s, in seconds of the whole load. The takeover delayed 0.26, **the restoration of the third members 0.29**, and the post's return 0.15. A p99 over 120 s allows 1.2 in all.
The gate is closed for 1.5 s, and each entry then takes one more hop: from the candidate to the first standby.

A pair's followers have an unused slot for a second standby's notice. The candidate now fills it, and the standby sends them its own notice without waiting. Only the
results still take the additional hop. In `ReplicaGroupTest`, 27 of 100 updates took a follower over 0.8 s, and now at most 6 do, at the change of epoch. `group.pml -DPAIR` has the rule.
A move within a group of three would need a third slot, and keeps the hop.

A radio now restores its third member only 5 s after a standby's loss. In `double-loss`, that copy had taken the first second of its uplink to the new relay, while 460 reports waited.

| Calculated and not built | Gain | Why not |
| --- | --- | --- |
| Send the accept request when a member is overdue, for each voter to accept after its own timeout. | 0.3 s of an owner's or a first standby's loss | It removes only 0.06 of the 0.7 above, and each false suspicion uses up the first ballot. |
| The first ballot needs one partner's acceptance, so that both partners' promises replace a prepare phase. | One hop of a second standby's loss | It changes the quorums of Paxos, for 0.02 of the 0.7. |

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

Simulated runs of seed 1, with `standby_count` 1 and 2. They use `--scale 0.1`, except for `radio-brigade`, so they fill no fast link. The warm-up is 25 s. The
load lasts 50 s in the first two rows, and 120 s in the others.

| Scenario | Submit to shown at fast posts, p50 | p99 | Longest stall | Failed reports of healthy posts | Busiest fast uplink | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `brigade` | 685, 695 ms | 1.13, 1.28 s | 2.2, 2.1 s | 0, 0 | 8.6, 12% | 0, 0 |
| `field` | 618, 652 ms | 1.88, 1.60 s | 3.4, 2.4 s | 0.003%, 0 | 22, 29% | 0, 0 |
| `double-loss` | 717, 721 ms | 2.92, 2.13 s | 3.8, 3.9 s | 0.07, 0.05% | 36, 43% | 0, 0 |
| `area-jamming` | 734, 932 ms | 21.7, 2.78 s | 27, 5.15 s | 2.7, 0.01% | 25, 34% | 0, 1 |
| `radio-brigade` | 1.37, 1.49 s | 3.40, 5.88 s | 7.4, 12.4 s | 2.4, 6.4% | 8.5, 8.4% | 10, 35 |

Pairs do better in [`radio-brigade`](bug-radio-majority-stalls.md). The violation of `area-jamming` is a stall of 5.15 s in a radio's home shard. Its group kept
committing meanwhile, so the reports were delayed on their way to the owner; that was not traced further.

Without the track rules, which have moved to other packages, `core/ownership` is not smaller: 6,445 lines, against 6,208 in 0.3.0. With them it had 9,382.

## One or two standbys on real processes

Each scenario ran once with each `standby_count`, alternately, at `aa692d20`: 24 posts on 32 AMD EPYC cores, 60 s of warm-up, and all faults compressed into 120 s.
The seeds are 81001 to 81005, in the order of the columns. Each cell has the figure with one standby, then that with two. The host withheld at most 0.2% of the processor time,
except in `radio-brigade` (4% and 0.9%).

| Figure | `brigade` | `field` | `double-loss` | `area-jamming` | `radio-brigade` |
| --- | --- | --- | --- | --- | --- |
| Fast submit-to-shown p50, ms | 723, 732 | 734, 746 | 771, 784 | 785, 803 | 1,323, 1,466 |
| Its p99, s | 1.08, 1.14 | 1.47, 1.36 | 2.83, 2.12 | 2.97, 2.93 | 2.95, 6.55 |
| Its p99 between healthy posts, s | 1.08, 1.14 | 1.47, 1.36 | 2.73, 2.09 | 4.11, 2.70 | 2.48, 4.36 |
| Radio submit-to-shown p99, s | 1.79, 1.94 | 2.98, 3.73 | 16.4, 44.7 | 8.74, 8.75 | 11.5, 21.2 |
| Takeover, s | 2.28, 1.91 | 2.14, 1.65 | | | |
| Longest stall, s | 2.25, 1.89 | 3.38, 2.63 | 5.06, 3.85 | 18.5, 3.61 | 6.23, 8.79 |
| Failed reports of healthy posts, % | 0.00003, 0 | 0.001, 0.0003 | 0.19, 0.09 | 0.56, 0.09 | 1.3, 1.6 |
| Reports that one loss interrupts, % | 17, 25 | 32, 52 | 41, 65 | 41, 63 | |
| Role moves | 10, 29 | 61, 120 | 210, 568 | 303, 628 | 170, 237 |
| Mean use of the busiest fast uplink, % | 23, 28 | 49, 65 | 72, 74 | 56, 63 | 8, 10 |
| CPU, cores | 0.59, 0.66 | 0.72, 0.83 | 1.06, 1.10 | 0.66, 0.66 | 0.35, 0.33 |
| Resident memory, MiB | 525, 547 | 736, 726 | 836, 969 | 729, 806 | 437, 462 |
| Violations, all stalls | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 7, 8 |

Two standbys stay the default. With a fast majority they shorten the longest stall in every scenario, and only they meet the targets for failed reports in `double-loss` and `area-jamming`.
They cost 9 to 18 ms at the median, up to 0.11 core, and two to three times the role moves. The radios' p99 is never better with them, and where radios are the majority, pairs have the
lower latencies, except during the partition (p99 8.4 s against 2.8 s).

One run per cell does not show the variance. `two:members` and `most:roles` choose by the placement, so the two settings lost different posts. That `double-loss` had no violation
with pairs is no guarantee: a pair that loses both disks before it has a new member loses its updates.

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

A simulated second of the full `field` load takes about seven seconds of one processor, so these runs have a warm-up of about 20 s and fewer, shorter faults.

| Scenario | Faults | Result |
| --- | --- | --- |
| `double-loss` | Two in 50 s | No violation and no false takeover; longest stall 3.5 s, against 6.0 s before; 0.16% failed; fast p99 2.9 s. Placement had changed too, so other posts were killed. |
| `area-jamming` | Four positions in 52 s | No violation and no false takeover; 0.19% of the healthy posts' reports failed |
| `mass-takeover` | Four in 80 s | No violation and no false takeover; takeover 1.9 s, replacement of a standby 3.3 s |
| `gray-failures` | Six in 100 s | No stall over 4 s. The post with a twentieth of a core missed 197 results. Two false takeovers came from a rule that now applies only to a quorum of radios. |

[Correlated faults on real processes](groups-at-full-size.md) has the later runs, and [who runs a vote](vote-runner.md) the later rules.
