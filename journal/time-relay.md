# What the loss of a relay costs a radio

[What a radio receives after a fault](time-radio-link.md) has the account of real posts. This one follows the change of relay itself.

## Method

All runs are simulated at the full load, so processor time plays no part. Traces like those of `experiments/radio-trace.patch` count each byte at the radio. To
save processor time, most runs have 9 or 10 fast posts and one or two radios. Those marked *short* also shrink the frames of the first 21 s to a fifth, which ends the
first load early. In the *double loss*, the radio's relay is killed, and its successor 3 s later. That leaves the second backup, which is geostationary. It is the worst case
of `double-loss`, and happened to two of six radios in one run of that scenario.

*Late* is the number of seconds' worth of updates that took over 4 s. A p99 of 4 s allows 3 s in a run of 300 s.

## The account

The link carries 960 kB in 30 s. The least is that of the other entry. Radio A is the last of 12 posts by load, which gives it twice the reports of one in `double-loss`. Radio B has the usual number.

| kB in the 30 s from the first loss | Least | A, no fault | A, `112a7c4d` | A, first two changes | B, short, also the third to fifth | B, short, `b66ee4b9` |
| --- | --- | --- | --- | --- | --- | --- |
| Picture | 590 | 741 | 515 | 526 | 581 | 668 |
| States in it, thousands | 288 | 375 | 235 | 251 | 279 | 330 |
| Exceptions in it | 9 | 12 | **23** | 10 | 11 | 11 |
| Headers and acknowledgements | 42 | 68 | **117** | 116 | 106 | 89 |
| Repairs and duplicates | 0 | 0 | **39** | 39 | 40 | 18 |
| Requests for its shards | 15 | 28 | **92** | 95 | 30 | 29 |
| Results, grants, notices, announcements | 22 | 92 | 86 | 89 | 49 | 43 |
| Idle, or lost on the link | 20 | 30 | 111 | 94 | 153 | 113 |
| The two gaps without frames, s | 0.6 and 1.0 | | 0.9 and 2.3 | 0.75 and 1.25 | 1.3 and 1.4 | 0.75 and 1.25 |
| Longest saved-to-shown, s | | | 12.6 | 11.5 | 11.0 | 5.2 |
| Late, s | 0 | | 17.3 | not counted | 4.5 | 0.2 |

The last column includes the changes of the other entry. No run seeded a new dictionary, and yet the first was 8 s behind for 30 s. My first guess, that renewed inventories
and a cold codec were the cause, holds only for partitions.

## Changes

| Cause | Change | Gain |
| --- | --- | --- |
| The request to the backup has 2.5 kB and the lowest priority, and the radio's uplink is full just then. | It has the priority of control. So have the answer, and the names of the new backups. | The gaps above |
| A loss gives a shard three epochs within seconds. A backlog mixes their states, and each that was not of the newest took an exception. | From cluster version 8, the epoch is coded after the observation, by its time. A frame starts that without a reset of the models. | 1.9 to 0.4 bits per state for 10 s |
| While the relay was missing, every post repeated its open requests in a session of its own, as first reports. | They wait for the next relay, for at most 3 s. The shard saves nothing meanwhile. | In the 2 s after a loss, 140 requests from 9 posts became 5 from one (radios A and B). |
| A geostationary relay leaves the picture a tenth less of the link, and each lost datagram stops it for 0.8 s. The next near mirror took 28 s. | A mirror's transfer gets 60% instead of 30% of the link, and the first backup precedes the second. | 28 to 14 s; 21 s among 24 posts |
| A radio in a minority seeded a new dictionary at a post of its side. | [It retains its stream.](retained-stream.md) | Convergence from 21 to 12 s |

**Costs.** The epochs take 48 bytes per shard and stream. A new backup's downlink is busier, for half as long. A request for a radio's shard can wait up to 3 s if only
its sender misses the relay, and beside a near standby it passes a distant relay, for up to 1.1 s more. Nothing changes without a fault, except one comparison per
coded state; `brigade` and `field` were not run for this.

## Results

New seeds, short runs with 10 posts. The build is `c75918a4`, which includes the other changes of that day, and the release is `cff2d20a`. The faults have six to ten times their
share of the scenarios. No run had a violation.

| Saved-to-shown at the worst radio, s | Seed 56011 | 56012 | 56013 |
| --- | --- | --- | --- |
| Double loss in 40 s: p99; longest; watched p99 | 2.5; 3.7; 1.1 | 2.4; 3.5; 1.1 | 3.3; 4.1; 1.4 |
| The release | 5.6; 9.7; 2.0 | 6.6; 9.3; 1.3 | 6.5; 10.8; 1.4 |
| The load of `relay-loss`, a kill and an isolation in 32 s: p99; longest | 2.9; **3.53** | 3.0; **5.05** | 2.7; **3.56** |
| The release | 2.8; 4.15 | 2.9; 5.00 | 2.9; 3.81 |

**These double losses were the easier case.** The second backup was a near post in all of them but the release's first. It is chosen during the cold start, and I did not trace why it differs.
The geostationary case has only seed 1: a p99 of 4.1 s over 45 s, and 2.2 s for watched tracks.

**The 3.5 s of `relay-loss` are missed,** and its p99 has not changed. The 5.05 s are 16 sampled updates of the two seconds around the isolation, at the radio that kept its relay. They are probably the last ones of the
isolated standby, and were not traced.

`double-loss` with all 24 posts ran once, short and for 150 s, with seed 7. That build lacked the other entry's changes of repairs, shares and compression. Four radios had a p99 of 1.6 to 2.8 s. The two that
fell back to a geostationary relay had **5.0 and 6.0 s**, and 1.9 and **2.1 s** for watched tracks. One of them was also 4 s behind after a planned change, when it ran its own vote.

## What stands in the way

- **The first gap.** It is 0.75 s against 0.6 s: three heartbeats, and a round trip with the request. In half of twelve traced resumptions the radio had just lost a datagram, so the backup
  sent 4 to 13 records again, which is up to 0.45 s more. The radio has most of them behind the gap of the dead session, where it cannot find their boundaries.
- **`relay-loss` has no spare capacity.** With 24 posts, such a resumption left a change unsent for 3.4 s, before the hop of 0.2 s and any retransmission. A sweep makes the last track wait for the gap and for the
  pass, which the gap has lengthened.
- **A second loss within 2 s** finds the other mirror without the successor's records. The radio uploads them after a round trip: a gap of 2.7 instead of 1.25 s. A successor
  that knew the other backup could attach it 0.6 s sooner. By calculation that gains 0.25 s per such loss, and it was not built.
- **The loss of the relay and both backups** on the quorum's side still needs a new dictionary and 30 s.

## Not built

| Option | Why not |
| --- | --- |
| A near second backup | It would spare the geostationary relay. But three surviving near posts would then decode four mirrors each, and copy seven to each other, while the fast posts' p95 is at its target. |
| A backup that starts without a request | It gains 0.2 to 0.3 s, but each false alarm costs a mirror and frames on a full link. |
| A mirror's predictors in byte planes | Measured on a snapshot of 62,000 tracks: 4.2 instead of 5.4 MB. It needs a second layout until version 7 ends. |
| Continuing a mirror's transfer across a change of relay | It saves up to 4.5 of the 14 s. |
