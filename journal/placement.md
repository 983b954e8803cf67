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
In the simulator, five posts under such a flood start 16 epochs in the first 55 s and none in the next 55 s
(`PlacementTest.rolesSettleUnderAFloodOfNewIds`).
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

With a small shard, five posts and seeds 31 to 50, a second loss at those times or later stopped the shard in none of 440 trials. At 1.0 s
between geostationary posts it did in all 40. A large shard and real posts were not measured.

## A starved processor

Real posts on 16 cores ran the three `limit-cpu` faults of `gray-failures`, seed 3, once per row. Other changes lie between the rows too, among them
a cheaper cold start, so the rows do not isolate these changes.

| Change | Stalls over 5 s | Longest | Failed at healthy posts | False takeovers |
| --- | --- | --- | --- | --- |
| Start, with a starved cold start | 108 | 16.4 s | 7.3% | 15 |
| The delay of inputs counts like a slow poll; posts announce the first signs of overload | 58 | 9.4 s | 2.1% | 2 |
| Consecutive slow iterations share the watchdog's 2 s | 4 | 7.3 s | 1.8% | 0 |

The first guess was that a starved post polls on time while its datagrams wait. In the second run its iterations took 0.5, 0.8, 1.5 and 3.0 s
instead. It could announce nothing in time, and each iteration renewed the watchdog's heartbeats. Iterations in that cold start stayed below 0.4 s.
The remaining stalls follow the faults of a standby and a relay, whose replacement needs a prepare phase.

## A lost successor

The time from the owner's stop until a post sequences again, in 11 trials that lose the successor 0 to 2 s after the stop:

| Change | Longest, 0.6 s round trip | 1.2 s round trip |
| --- | --- | --- |
| Start | 5.4 s | 13.3 s |
| The owner monitors its successor like a partner | 4.1 s | 11.1 s |
| It repeats the successor's accept request; no prepare phase runs beside a live standby | 3.8 s | 9.5 s |

The last row made three of the long trials 1.7 to 2.1 s slower, so its second half was removed. The first half was not measured alone.

## Later simulations

`gray-failures` at a tenth of its load, with the last row above:

| Seed | Violations | Longest stall | Failed at healthy posts | Saved-to-shown p99 | False takeovers |
| --- | --- | --- | --- | --- | --- |
| 41 | 0 | 4.0 s | 0.011% | 0.59 s | 0 |
| 42 | 1 | 5.2 s | 0.027% | 0.60 s | 4 |
| 43 | 0 | 5.4 s | 0.022% | 0.60 s | 0 |

- At a twentieth of the field load, seed 41, no role moved in 30 minutes. That run preceded the changes of the last two sections.
- `lab simulate --liveness` fails 1 of the seeds 8,001 to 8,300. In seed 8,194, a standby that reaches only radios wins its shard 1.6 s after
  the fault, and keeps it. That seed failed before these changes too.

## The radios' first relays

In each of two full-size `brigade` runs, two radios chose the same relay at the start, and the holder's discount kept them there. That post, or one with two mirrors,
was the busiest: 0.74 core against 0.67 with one stream and one mirror. The order that separates simultaneous choices applied only to equal costs, and the
measured delays and shares always differ a little.

- **A lower discount at a shared relay** separated them after about 6 s. Each such move copied a codec state, which a test of the cold start rightly noticed. Rejected.
- **Chosen:** a first choice counts only the class of delay and the number of radios. All eight relays then differed in five simulated starts and in a real one.
  Among relays, a radio looks for its backup after its own relay, so that the last radio is not left with a post that has a mirror already.

## What remains

- `gray-failures`, seeds 101 and 102: 0.03% of the healthy posts' reports failed, and saved-to-shown p99 was 0.7 s. But in 4 of 36 faults, a
  geostationary owner needed 4.2 s for its vote, and its shard stalled for up to 5.7 s. The likely cause is a backoff behind an abandoned
  ballot. A proposer now skips that backoff; the table above has later runs.
- `degraded-links`, seed 101, meets its latency targets, but the fall of a link stalls its shards for 5.7 s: 3.2 s pass until peers know of it.
- Before the changes above, on real posts, a pool owner with a twentieth of a core kept its shards for 6 s, and the loss of a successor
  stalled a shard for 5.8 s in one of five trials. The second was not repeated on real posts.
- Four rounds of `mass-takeover` at full load, seed 1: 1.9 s for an owner and 3.1 s for a standby.
