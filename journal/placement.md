# Placement from measurements, and health as progress

All figures are simulated (`lab simulate-scenario`, `lab simulate`), one run each, unless stated. "Short field" is `field` with
both kills in 85 s. `field`, `gray-failures` and `degraded-links` ran at a fifth of their load, to save
processor time.

## Health

`lab simulate --liveness`, seeds 1 to 600. Each row adds to the one before it.

| Change | Failing seeds |
| --- | --- |
| Start: a role moves only after silence | 81: 45 long delay, 16 flapping, 11 reaching only radios, 9 slow processor |
| A path fails by loss, round trip or an undelivered segment; a post whose paths nearly all fail announces that and defers | 9 |
| The grace after an own outage starts when the partner is overdue; slow polls count; a late acceptance ends a handoff | 0, also of 1,000 |

Options that were rejected on paper:

- **A timeout on the standby's acknowledgements.** At a 1.2 s round trip, one ordinary retransmission takes 2.5 s, which is all the time
  that detection has. Loss over many datagrams is evidence sooner.
- **Gaps between heartbeats.** A garbage collection is such a gap. Datagram numbers tell a pause from loss.
- **A verdict of the cluster.** Only partners send often enough to see flapping within 2 s.

The worse end of a path need not be stopped, only delayed: its late proposal is stale.

Real posts, 24 on 16 cores, had 283 false takeovers in the cold start of `field`. A post that is itself short of processor time, or sees
three fast peers impaired, now treats none as impaired. Only a unit test shows that rule, and the cause of those takeovers was not confirmed:
the five low-delay posts also do most of the work now.

Failed: acting on the first congested loss, a second before a fallen link announces its rate. The falling post saw the same signs
first and took shards, and the stall grew from 5.1 s to 8.1 to 11.0 s. It was removed.

## The policy

`field`, submit-to-shown at the worst fast post:

| | p50 | p99 | Maximum | Takeover | Standby replacement | Reports that the most used post interrupts |
| --- | --- | --- | --- | --- | --- | --- |
| Before, seed 1 | 0.99 s | 1.85 s | 11.6 s | 2.9 s | 4.1 s | 10% |
| The policy alone, short field, seed 1 | 0.66 s | 1.58 s | 5.4 s | 1.7 s | 3.6 s | 33% |
| With the shard log too, seeds 101 and 102 | 0.69 s | 1.31 s | 5.5 s | 1.7 s | 3.7 s | 31% |

The last column is the price. That loss stops about 30 of the 84 shards: those with a geostationary owner for 3.6 s, and those that
the post owned for 1.7 s. In seed 101 the maximum, which misses 5 s, belongs to updates that had gone only to the lost standby.

Every post computes the whole plan, because owners that choose alone all pick the same idle post. Load is calculated from announced
rates: a measured one would change with each move.

| Option | Result |
| --- | --- |
| Assign every role afresh, with a discount for its holder | Not built: a large shard goes to a post that only looks empty, and displaces others |
| Local search in which owners react to standby load | The roles never settled after the loss of a low-delay post: 166 moves in short field |
| Owners, then relays, then standbys (chosen) | 123 moves |
| No role is shed for two minutes after a loss | 66 moves, on another seed |
| Each round of balancing doubles the next wait; a lower rate, higher delay or loss must last 15 to 30 s | 55 moves |

The last row answers a real run of five posts under a flood of new ids, which had 38 handoffs in 110 s. That run was not repeated.
At a tenth of the field load without faults, seed 101, no role moved after the first 15 s. The run was stopped after 21 of its 31 minutes.

The prices are in milliseconds. A low-delay member saves about 490 ms, which costs 850 or more, since latency is weighed
quadratically. A post at the limit of a third costs about 450, so load never outweighs a class of link. Errors of the delay estimate
cost about 40, and the standby's discount of 60 covers them. The radio's link price is ten times a fast link's, because at the same
price one radio was the standby of six shards.

## Radios

A radio's report took three hops to be saved. A session with every owner would need 40% of its downlink for acknowledgements and results,
by calculation, and that is full. The radio therefore sends an unacknowledged copy, and the relayed copy collects its result. In 20 s of
`brigade` at full load, the fast posts' p99 went from 1.21 s to 1.05 s, and the radio's uplink from 24% to 49%.

With 96 real posts, a radio needed 3.8 s to replace its standby, because it sent each phase to 71 voters. Its proposed standby now runs
that vote.

`radio-brigade`, seed 1, reports that fail from 10 s into the partition. Rows after the first use a partition of 35 s.

| Change | Failed | Longest stall |
| --- | --- | --- |
| Start | 39% | 99 s |
| Every pair has a radio | 39% | 29 s |
| A radio without a relay monitors two radios, omits the fast posts, and does not take their silence for its own fault | 5.4% | 13 s |
| The price of a radio's link | 1.9% | 8.9 s |
| A hub limits its gossip and beacons | 1.1% | 14 s |

The whole scenario, seed 101, then has 0.6% failed, but misses its other targets. Submit-to-shown p99 is 4.2 s at the fast posts and
5.4 s at the radios; seed 1 had 2.5 s and 3.0 s before pairs included radios. In the partition it is 26 s, or 7.7 s in the short run with
seeded streams. Shards stall for over 5 s when the partition starts, and for up to 30 s at the radios with 64 kbit/s and 30% loss, whose
queue excuses their loss. Counting that loss made the short run worse: p99 rose from 9.5 s to 23 s.

## The time with one member

A shard needed its survivor until the new standby was installed: about 1.6 s after the loss of an owner on the reference links, and 2.2 s after that
of a standby, by calculation. The copy that travels with the proposal already holds every saved update, if the proposer has sealed or stops sending to its old
standby. Its receiver now completes the vote and takes over. `PlacementTest` loses the second member from 1.0 s on, or 1.3 s at a
1.2 s round trip.

The first version failed 5 of 1,500 seeds. The copy can end before its epoch's start, so the next epoch's commit covered entries that were never saved. An epoch that starts from
such a copy is now linked to no earlier one. The Spin model does not have this step.

A standby that finds its owner overdue also repeats the owner's accept request, which saves a prepare phase if the owner was lost in its
own vote.

## What remains

- `gray-failures`, seeds 101 and 102: 0.03% of the healthy posts' reports failed, and saved-to-shown p99 was 0.7 s. But in 4 of 36 faults, a
  geostationary owner needed 4.2 s for its vote, and its shard stalled for up to 5.7 s. The likely cause is a backoff behind an abandoned
  ballot. A proposer now skips that backoff; the scenario was not repeated.
- `degraded-links`, seed 101, meets its latency targets, but the fall of a link stalls its shards for 5.7 s: 3.2 s pass until peers know of it.
- On real posts, a pool owner with a twentieth of a core kept its shards for 6 s.
- On real posts, the loss of a successor during a handoff stalled a shard for 5.8 s in one of five trials.
- Four rounds of `mass-takeover` at full load, seed 1: 1.9 s for an owner and 3.1 s for a standby.
