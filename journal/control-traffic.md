# Control traffic on radios

## Problem

In `mass-takeover`, the uplinks of radios that gained no role rose to 1.28 times their steady 95 kbit/s; the target is 1.2.
With 240 idle posts, the busiest radio received 47 kbit/s in the 10 s after a loss, against 12 with 24 or 96.

A scratch program classified every message and datagram in the simulator: 24 posts at brigade load, post 0 killed after 55 s.
Each figure is one deterministic run. The messages are small. The cost is the datagram for each: about 100 bytes of headers,
sent twice, and a bare acknowledgement, for every peer that the radio otherwise never talks to.

| One radio's uplink, mean over the first 5 s | Messages | Their bytes | Extra wire bytes, about |
| --- | --- | --- | --- |
| votes for 8 proposers, in 12 phases | 12 | 745 | 4,900 |
| announcements of its lag, to every post | 8 | 130 | 1,700; 5,500 per change on the radios that lag |
| acknowledgements of decisions and of other radios' announcements | | | 1,700 |
| repairs in datagrams of their own | | | 3,400 |

The repairs are a consequence: more active peers lengthen the packing interval, so a repair no longer finds a segment in time.

Wrong guesses: the echoed grant is 40 bytes of a vote's 350 on the wire. Incarnation vectors were never sent, since the digests
matched. Beacons and digests are 1 KB in all. Retries of forwarded reports add 2%.

The 47 kbit/s were announcements too. With 240 posts, about 30 of the 80 idle radios see their lag pass 4 s after the loss, and
each tells all 239 peers, twice. Losing a hub had a third cause: the radio sent heartbeats to every post until one answered.

## Changes

| Alone | Extra control bytes, up / down, 0-5 s | The same, 5-10 s | Worst uplink ratio |
| --- | --- | --- | --- |
| none | 8,008 / 8,467 | 3,544 / 2,121 | 1.29 |
| radios vote only if the fast voters lack a margin of 2 | 2,423 / 3,528 | 1,176 / 693 | 1.28 |
| grants through the relay | 7,294 / 6,701 | 3,292 / 1,910 | 1.28 |
| relay and lag by gossip | 6,207 / 7,222 | 78 / 5 | 1.23 |
| all, with the hub search below | 742 / 742 | 60 / 20 | 1.09 |

Bytes are means over the radios, and the ratio is the worst radio's; lag announcements keep it high in the second row. Seed 2
gave 1.23 without and 1.10 with all changes, and seed 3 gave 1.07 with them. The last owner was decided after 1.50 to 1.53 s and
the last standby after 2.12 to 2.14 s in every variant.

| 96 idle posts, a relay killed | That radio over 10 s, up / down, kbit/s |
| --- | --- |
| none | 108 / 69 |
| one hub candidate at a time | 93 / 57 |
| all | 79 / 52 |

That radio also replaces its standby and subscribes to 320 shards. In `lab simulate-scale`, the busiest radio now receives 9.8,
10.5 and 11.3 kbit/s after the loss with 24, 96 and 240 posts. What still grows is 2 bits per post in a beacon, and 20 bytes per
post that lags.

Two real runs with three losses each, on a heavily shared machine, gave 1.139 and 1.137. In the earlier full run, the same
ratio over intervals without any fault reached 1.14 to 1.16 on a radio, so the load's own variation is now the limit.

## Repairs that follow noise

A later `mass-takeover`, with seed 2, gave 1.33 at one loss of ten: a radio's uplink rose for 5 s, from 6 s after the loss of its
second hub. The first guess was the search for a new hub. Three such losses in the simulator added about 10%, for a second at a time.

Counters of a real run then showed rises of 13 to 20% that consisted of repairs, also without a fault. Every repair was doubled above
6% of measured loss, and the average of a path with 2.5% is there 3% of the time, for up to 138 datagrams. The first step is now at 8%.
The 1.33 itself was not reproduced, so this is its probable cause only.

One radio uplink with 40 kbit/s of requests, one simulated hour for each of three seeds:

| First extra repair at | 2% loss: highest 5 s rate, kbit/s (median 83) | Delay p99 at 10% loss, ms | At 20% |
| --- | --- | --- | --- |
| 6% | 94, 88, 90 | 340-350 | 300-310 |
| 8% (chosen) | 89, 88, 88 | 390-405 | 300-310 |
| 9%, then every 5% | 87, 86, 87 | 460-470 | 305-320 |

That run also showed a fault of the lab: a post that received a lost post's sensors a second time counted as one without a new
role, at a ratio of 1.68. `mass-takeover` hid it, because the same post also gained a shard.

## Trade-offs

- **A proposer waits for 12 of 14 satellite posts**, where 4 and the radios sufficed. In the real runs, the proposer had its
  takeover decided after 1.33 to 1.62 s, against 1.32 to 1.72 s before. Standby replacements took 1.96 to 2.26 s against 1.80 to
  2.31 s, except for one loss during which posts lacked CPU time: 2.46 to 2.57 s, and 4.2 s at a proposer that itself stalled.
- **A radio as proposer** could still ask the other radios, which answer it soonest. With its relay killed, its standby was then
  decided within 2.13 s in both seeds, instead of 2.55 and 2.13 s, but the ratio was 1.11 and 1.16 instead of 1.08 and 1.11.
  The time has the larger margin to its target, so the radios are left out.
- **Readiness, draining and link rate** still go to every post directly. Roles depend on them, and they are rare.

## What failed

Gossip first followed shortest paths, and a radio took it from its relay alone. Those rules contradict each other when only the
second hub hears the subject: 37 of 600 random runs ended with an outdated relay. They had 9 to 13 posts and compared the relays
at convergence; the default 3 to 7 posts rarely have the margin that omits radios. After the fix, 1,200 such runs passed.

## Headers

A segment is the last section of its datagram and the picture is the last chunk of a segment, so neither needs a length. That
saves 4 bytes on each of a radio's 20 datagrams a second: by calculation 0.03 bits per update. Not built, by the same
calculation: shorter results (0.03 to 0.18 bits, the latter with state between messages) and relative times in log
acknowledgements (0.03).

The 4 bytes made a test fail in which a link falls to just below its load. It had passed by luck: 15 of 30 seeds took over 10 s
and 7 over 30 s, because a slowly growing queue was taken for a longer route every 3.5 s. With `QueueTrend`, 5 of 30 take over
10 s and the slowest 15.5 s.

## Idle satellite posts

Their 118, 370 and 881 kbit/s at 24, 96 and 240 posts are heartbeats and empty frames between all fast posts. Nothing was
changed: a heartbeat is sent only in place of other traffic. At brigade load, 12 of the 2,580 datagrams that a post sends to fast
peers in 5 s carry no data, so fewer heartbeats would give a loaded link no room.
