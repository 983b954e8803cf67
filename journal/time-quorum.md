# Where the time goes when radios are the quorum

The runs are simulated, with the posts, links, load and consoles of `radio-brigade` at full scale. Unless stated, they have 25 s of warm-up, a partition of 18 s and 27 s after it.
A copy of the build logged every message and datagram. [The table of real posts](time-after-faults.md) has the shares of computing and waiting: a radio computes for 11% of the time, so all delay is on the links.

## The limits

A hop takes 0.22 s between radios, 0.40 s between a radio and a fast post, and 0.55 s between fast posts.

| Event | Least time without a save | How it was counted |
| --- | --- | --- |
| The fast posts are lost. | 2.0 s | 0.1 s in flight, 1.0 s until the owner's timeout, in which a hub can show the quorum, a vote of 0.45 s, and a start of 0.45 s |
| They return. | 0 | The radios' groups can keep saving. |
| A radio hands a shard to a fast post. | 2.1 s | A hop to the successor, a vote of 0.85 s, and a start of 0.8 s |
| A radio is jammed. | 3.3 s | About 1.5 s to tell 30% of loss from 3%, a hop to the runner, a vote of 0.55 s, and a start of 0.8 s |

A radio's report for another radio's shard takes 2.0 to 2.9 s through both relays, of the 4.5 s that it has. One lost datagram, or one refusal by a former owner, takes most of the rest.

## At `112a7c4d`

Seed 1, with 40 s of warm-up and a partition of 25 s. The times are seconds after the event, over all 64 shards.

| Phase | Half | 90% | Last | Why the last was last |
| --- | --- | --- | --- | --- |
| Partition: a radio proposes | 1.4 | 1.9 | 2.0 | It waited for a hub's beacon: four hops and a round of pacing. |
| Partition: the grant | 2.0 | 2.6 | 2.9 | The same radio was in 14 groups. |
| Partition: the longest stall | | | 5.0 | The standbys' logs differed by one entry, so 5 kB were sent. |
| Return: the first new grant | 7.8 | 8.8 | 10.3 | All 64 moves began within 2 s, while the radios were catching up. |
| Return: the longest stall | | | 6.9 | See below. |

The stall of 6.9 s, of shard 4, went as follows.

| Time | Message |
| --- | --- |
| 7.9 | The radio asks its successor to prepare. Both radios' downlinks have queues of 0.3 to 0.7 s. |
| 8.1 to 10.7 | An entry takes 2.6 s between the two radios, because a full downlink has dropped it. |
| 9.1 | The radio stops sequencing, and proposes. |
| 10.3 | The grant. The new owner takes the loss at the other radio for a jam, and proposes its removal. |
| 12.0 | The second grant overtakes the start of the first epoch, which was lost too. |
| 12.5 to 15.3 | The new epoch needs a transfer. The radio's replica lags, so it rejects the first attempt. |
| 15.4 | The first save |

A mean radio's link carried these kbit in the 10 s after the return, of 2,530 each way.

| Traffic | Up | Down | Needed |
| --- | --- | --- | --- |
| Headers, heartbeats and acknowledgements | 720 | 700 | 340 and 280 without a fault |
| Repairs and repeated segments | 390 | 520 | None on a full link |
| Inventory and catch-up of the picture | 160 | 450 | The same |
| The missed entries, for five fast posts | 115 | 0 | Half of that, for the relay alone |
| Copies of logs | 95 | 20 | The same, but at any time |
| Votes and grants | 80 | 105 | About half. The rest repeated known grants, or was for ended epochs. |
| Announcements | 10 | 75 | |
| Reports, entries and notices | 90 | 150 | The same |

## The causes and the changes

| Cause | Change |
| --- | --- |
| A radio may seal only once it knows of a quorum. It told a new hub that it monitors it only after hearing it, and the hub's answer waited for its pacing. | The first beacon leaves at once, and so does one that first shows a quorum. |
| All moves began together, on links that the catch-up had filled. They then went to the fast post that was stable first, and moved again. | `RadioMovePacer`: a move waits until its radios have caught up, their paths have no queue and all fast posts are stable, but at most 20 s. An owner starts one every 3 s. |
| For 2 to 4 s after the return, segments from before the partition were unacknowledged. The ingress took their age for a stalled path, and refused reports. | That age counts from the end of the silence. |
| With a share of 15 kbit/s, one datagram of the picture delayed each of a report's four hops by 0.7 s. | A few entries or requests take the place of a heartbeat or an acknowledgement. |
| A returning owner heard that its standbys did not hear it, and began copies and votes for ended epochs: 23 kbit per radio in the first second. | A post that has lacked a quorum treats that as its own outage. |
| Radios answered each stale entry with the grant, and fast posts passed the radios' own grants back to them: 60 kbit per radio. | One answer per session and epoch. A grant of radios is not relayed. |
| In a handoff, a request bounced twice off the former owner, because its relay learned the successor only from the vote. | The radio tells the fast posts its proposal. |
| The nearest fast post owned 10 of 16 pool shards, so its three radios took them all. | Where radios are the quorum, an owner's share has a radio's price. |

The changes were measured in three steps. Each cell has the longest stall in seconds, and the percentage of healthy posts' reports that failed in the 30 s after the return.

| Build | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| `112a7c4d`; seeds 1 and 2 with the longer partition | 6.9; 4.2 | 5.0; 1.7 | 10.1; 3.8 |
| The beacons, and a first pacing of moves | 4.6; 2.6 | 4.4; 1.4 | 7.0; 1.7 |
| All but the prices, with the wrong step below | 8.4; 3.8 | 3.4; 0.3 | 3.5; 2.6 |
| All | 3.4; 0.6 | 3.2; 0.4 | 4.2; 1.1 |

**Wrong step.** At first any small segment could borrow from the share, but a retransmission could not. The share then stayed in debt, and one lost entry waited for 5 s.

**Wrong guess.** After the pacing, the remaining stalls looked like those of groups. Those groups were saving all the time. The checker counts only healthy posts' reports, and a quiet shard gets one every few seconds,
so a single refusal there is a stall.

## Two later causes

- One radio shared a role with every relay, and so was the cheapest second standby of 14 shards. It published them all in the partition, and 50 batches timed out while it seeded its streams. A radio's price now grows with its partners.
  With seed 1, that left 2 such batches. The build also had that hour's changes to links and streams.
- A radio that lost both of its fast standbys waited for the beacon of a fast hub in the same way. That stall fell from 4.4 to 3.6 s.

## New seeds

`lab simulate-scenario scenarios/radio-brigade.toml --warmup 30 --duration 100`, which gives a jam of 20 s and a partition of 30 s. The seeds are 56301, 56302 and 56303, in that order.
The newer builds also have the other changes to links and streams of that day, which explain most of the gain in the radios' p99.

| Build | Violations | Longest stall, s | Failed after the return, % | Fast p99, s | Radio p99, s | p99 in the partition, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 5, 1, 1 | 8.0, 5.4, 6.0 | 6.3, 3.3, 2.9 | 6.6, 4.0, 6.9 | 11.8, 9.0, 7.5 | 15.2, 10.0, 11.9 |
| Before the last changes for the jam | 0, 0, 0 | 4.2, 4.0, 4.3 | 0.2, 0.9, 0.3 | 3.7, 3.2, 3.4 | 4.3, 3.7, 3.9 | 7.1, 6.3, 5.9 |
| With them | 0, 0, 0 | 5.3, 3.8, 3.5 | 0.4, 0.5, 0.2 | 4.7, 3.4, 4.3 | 5.3, 3.9, 4.8 | 6.3, 6.3, 6.2 |

The last row also has another half hour of other changes, and the cause of its higher p99s was not separated. Its 5.3 s is of a quiet shard, whose new epoch began 2.8 s into that time. The next report of a healthy post came 2.1 s later.
An earlier build had a stall of 5.5 s with seed 56301, which the checker excuses. The partition began during a handoff's vote, so the radios first had to finish that vote, and then to remove its fast member.

**What stands in the way of the p99s.** Without a fault they are 2.4 and 2.9 s, against floors of 1.6 and 1.9 s and a target of 3 s. Each handoff delays its shard for over 2 s, and the return needs one for every
shard of a fast post. The short partition's p99 is that of the reports just before its end, which are shown only once the relay has caught up. A real partition of 60 s had 1.2 s at `112a7c4d`.

**Cost.** After the return, groups stay pairs of radios for up to 35 s in place of 10 s. The first changes were compared with their parent at a tenth of the load, with seed 5 and 25 s. The fast and the radios' p99
went from 1.38 and 2.16 s to 1.32 and 1.64 s in `brigade`, and from 1.79 and 1.59 s to 1.76 and 1.53 s in `field`. The medians did not change.
