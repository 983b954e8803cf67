# A cluster of mostly radios stalls shards under jamming and partitions

K50 and R35. Found by the project's own fault tests. The partition and its end are fixed; [the jam](#the-jam-still-open) is open.

**How it shows.** `radio-brigade` on real posts had 24 stalls of up to 21.7 s, when radios fell to 64 kbit/s with 30% loss and
when the satellite posts were cut off.

**Cause.** A path failed only at a loss of a third, and loss behind a queue did not count, so a jammed radio kept its roles. After the
loss of all fast posts, radios chose a lost hub as their standby, and left the broadcast of their grants to lost relays.
[Radios without a relay](radio-majority.md) has earlier measurements.

**Fix.** A radio is impaired at a loss of 24% on its paths to fast posts, or 12% while its link is full. It chooses no fast standby if it
has heard none for 0.6 s, unless another radio still hears its relay. The grant of a pair of radios goes to every post directly.

**Wrong step.** The first version also applied to a fast link that had just fallen. That post then lost its home shards, which
`DegradedLinksTest` showed.

**Test.** `StallLimitTest.radiosAreJammedInAClusterOfMostlyRadios` (2.6 to 2.9 s with three seeds, against 14 to 26 s) and
`RadioPartitionTest.radiosWithAQuorumLearnEveryNewGrantWithoutDigests`.

**Votes among radios.** With 24 radios, the second copies of a proposer's control messages filled its link, and its last standby was
installed after 4.0 s. Two radios now send each other one copy, which makes that 3.1 s.

**A full uplink.** `radio-brigade` on real posts still had nine stalls of 5.7 to 7.3 s at its partition. In the simulator, the last standby
was installed after 5.4 s, and that shard's copies had only a fifth of their owner's uplink. A radio that hears no fast post now asks those
voters only in a repetition, and a grant goes ahead of the copies only to its pair. That makes it 4.1 s. Sending changes to the standby's
replica halved the states but gained no time, and delaying the new subscriptions gained 0.4 s; neither was kept. These figures are
from one seed.

**Hubs as standbys.** With the scenario's own links and load, the last standby was installed after 5.9 and 6.6 s with two of three seeds. Nearly all
late shards had one of the first two radios in their pair. Those become the hubs of all others, and their beacons and gossip go ahead of a
standby's answers. With over 12 radios, a takeover after the loss of the fast posts now avoids them
(`RadioPartitionTest.manyRadiosChooseNoHubAsTheirStandby`). Of 15 simulated seeds of the partition, the lab's checker then fails 3 with
6 stalls, against 7 with 15. The longest time without a `saved` result fell from 7.8 to 6.7 s.

**Undone.** A hub that sends its beacon at once when it sees a quorum made the last proposal 0.3 to 0.6 s earlier, but the last installation
no earlier. Omitting the repairs of control messages on a busy uplink delayed it to 5.6 s with one seed.

**Still open.** The radios propose after 1 to 2.3 s, and their uplinks are then full for 2 s, so one retransmission exceeds the bound.
`RadioBrigadeTest` passes with seed 2, and is an expected failure with seeds 7 to 12. One run of `radio-brigade` on real posts, with seed 90320 on 20 cores that other jobs also used,
had three stalls. All were at the partition, and ended 5.2 to 5.4 s after it, or up to 6.5 s after the last `saved` result.

**Worse with replica groups.** A lone radio now copies its log before its vote, and no longer during it. Seeds 2 and 3 of the simulated
partition have 31 and 26 stalls of up to 9.4 s, against 4 and 1 of up to 6.6 s just before, so seed 2 is an expected failure too.

**Two radios in each group.** Where the radios are the quorum, the second standby is now a radio. A partition then needs one phase of a vote and
no copy. The figures are from simulated runs of seed 2 at full scale, with a partition of 20 s.

| Second standby | Stalls over 5 s | Longest | Failed in the partition | Without faults: fast p50, p99; radio p99 |
| --- | --- | --- | --- | --- |
| A fast post | 44 | 15.2 s | 1.6% | 1.67, 2.38 s; 2.90 s |
| A radio | 2 | 5.8 s | 0.07% | 1.44, 2.39 s; 2.90 s |

The cost is after the return of the fast posts. In that short run, the radios' p99 outside the partition rose from 2.9 to 9.7 s, and the fast posts' from
2.4 to 5.5 s. A radio's link also carries about 20 kbit/s more each way. Four further changes were needed, of which the table has only the first:

- Radios share the roles evenly. One had seven shards to publish, and stalled them for 8.5 s.
- A hub gets no role in the first place, which replaces the rule for takeovers.
- The radio with the first ballot runs the vote, and leaves the verdict on another radio to the fast member for 1.5 s. A jammed radio had
  replaced a healthy one, and `radiosAreJammedInAClusterOfMostlyRadios` took 8.3 s.
- A queue of 400 ms makes a loss of 8% a jam, which lowered that test from 5.3 to 4.7 s. In `gray-failures` this took shards from a healthy
  radio, so it applies only where the radios are the quorum.

`RadioBrigadeTest` passes again with seed 2. Seed 7 still stalls one shard for 5.6 s, while the new streams fill the links.

**The whole scenario shows a trade-off, which that short run had hidden.** These are simulated runs of `radio-brigade` at full scale, with
`--warmup 25 --duration 120`. The stalls over 5 s are counted at the jam, at the partition and at its end.

| Second standby | Seed | Stalls | Longest | Failed in the partition | Fast p99 |
| --- | --- | --- | --- | --- | --- |
| A radio, as in the product | 1 | 3, 4, 28 | 12.4 s | 1.6% | 5.9 s |
| A radio, with the patch below | 1 | 3, 4, 14 | 16.2 s | 1.5% | 6.1 s |
| A radio, with the patch below | 2 | 1, 0, 19 | 14.8 s | 0.06% | 9.1 s |
| A radio, with the patch below | 3 | 0, 2, 16 | 10.7 s | 0.07% | 8.1 s |
| A fast post | 1 | 2, 9, 10 | 8.1 s | 0.25% | 3.6 s |
| A fast post | 2 | 1, 20, 20 | 10.7 s | 1.9% | 3.2 s |
| A fast post | 3 | 1, 27, 15 | 14.3 s | 8.4% | 4.5 s |

The second radio removes most stalls of the partition, and lengthens those of the return. Every commit then waits for a path between two radios,
whose links the relays' new streams fill: one notice took 7.4 s. `RadioBrigadeReturnTest` is an expected failure for the return; no test covers the jam's 9.5 s. The next step is to trace why the log's
channel waits that long on such a path. If that cannot be fixed, a fast second standby may be the better default.

## The return of the fast posts, traced

These runs are simulated at full scale, with 20 s of warm-up, a partition of 14 s, 25 s after it, and only the measured consoles. A p99 of so short a run is
that of the return.

| Build | Second standby | Stalls over 5 s, seeds 1 and 2 | Longest | Fast p99 |
| --- | --- | --- | --- | --- |
| Owners send their entries; before the radios' previews | A fast post | 50, 23 | 20.1, 8.8 s | 3.9, 4.2 s |
| The same | A radio | 4, 3 | 6.2, 7.4 s | 9.0, 4.8 s |
| The same, and a radio hands a shard to a fast owner in one move | A radio | 5, 2 | 6.8, 5.5 s | 7.2, 6.7 s |
| With the previews, the new codec and the final placement | A radio | 22, 12 | 9.1, 9.9 s | 9.3, 8.8 s |
| The same, and a radio keeps its role unless the gain is large | A radio | 21, 7 | 8.9, 13.1 s | 9.1, 7.5 s |
| The same, with a later overload rule for streams | A radio | not run, 12 | 9.6 s | 19.6 s |
| The same, fast posts run planned votes, and none suspects a partner right after its outage | A radio | 20, 4 | 8.9, 6.9 s | 9.5, 12.7 s |

**Two radios stay the default.** A stall breaks a promise and a p99 misses a target, and the fast second standby had about ten times the stalls. It
remains the better design for the p99. To get it, make `PlacementPolicy.needsRadio` return false for the second standby. The earlier experiment's rule against
a third radio is now in the product.

The fourth row shows that the figures depend more on the streams than on the groups; which of its three changes caused that was not separated.
The single move brings the shards to a fast owner 7 to 12 s after the return, in place of 12 to over 25 s, but did not lower the number of stalls.

**Where a radio's link goes.** It already carries about 180 of its 256 kbit/s during the partition. In the first 10 s after it, a mean radio also sends these:

| Traffic | kbit |
| --- | --- |
| Its inventory, to the new relay | 90 |
| The missed entries, to each of five fast posts | 90 to 200 |
| Copies of its logs | 100 to 190 |
| Votes and proposals | 100 |
| Grants, in answer to the fast posts' stale requests and queries | 65, before the last row |

That is 450 to 650 kbit, or 6 to 9 s of the spare rate, and twice as much at a radio that owns several pool shards. Meanwhile its downlink is offered 300 to 380 kbit/s,
because the mesh, five fast posts and the new stream each get a share. So it loses datagrams of every channel, and a notice waits seconds for its retransmission.

**Still open.** This is no physical bound. One copy of the missed entries through the relay would do, and the downlink could be shared without a surplus.
`RadioBrigadeTest` and `RadioBrigadeReturnTest` remain expected failures.

## With brief votes

[Brief votes](vote-size.md) bring the partition's last grant to 2.7 s with seed 7. `RadioBrigadeTest` passes with all its seeds. The return still takes up to 5.4 s with seed 2, and `RadioBrigadeReturnTest` remains an expected failure. A returning fast post sends a radio nothing new for 3 s,
because its segments from the partition are unacknowledged. Those wait behind the radio's downlink, which gets the mesh and up to 23 kB/s from the fast posts in the first second, most of it repairs and headers.

## A takeover among 24 radios

`DegradedLinksTest.twentyFourRadiosAloneCarryLoadAndTakeOver` passes again. It had taken 5,083 ms, and up to 5,458 ms in other builds. One survivor takes
three shards over one radio uplink. The slowest spends 0.9 s on suspicion, 1.4 s on the copy and 0.55 s on the vote. Its ingress
learns the grant 0.75 s later, the retries arrive after 0.35 s, and their save takes 1.15 s. Pacing the backlog without regard to the
link's queue gives the same 5,083 ms.

## The partition and its end, fixed

[The traces](time-quorum.md) give the causes, the changes and the figures. `RadioBrigadeReturnTest` passes, and now also covers the first moves.

## The jam, still open

A fast post needed 2.2 to 4.4 s to see a loss of 30%, because its estimate averages 64 datagrams. The takeover then takes 2 s. Until the seal, the repairs keep the group saving the radio's own reports.
Another post's report takes a path without repairs, and times out if it was sent within about a second of the jam's start. Those shards get one report of another post every few seconds, so the checker counts
the time until the next one is saved: 6.8 and 7.9 s with seed 2. The report itself was saved in one of these cases, and only its result was late.

If the jammed radio held the first ballot, its removal also took a prepare phase. A fast member now runs that at half of the loss. With 3 fast posts and 9 radios, the longest stall of eight seeds
fell from 5.9 to 5.0 s, and their mean from 4.6 to 4.0 s. The slowest group had two jammed members, and removed them one after the other.

Three of four other seeds then reached 5.0 to 5.2 s, for three reasons. The estimate of loss was late, so a segment that is 2 s old behind a queue now halves the threshold. A grant kept a second radio that
was about to be jammed, so that radio now counts as suspect. And the early prepare phase met that of a runner which the same post had just asked. Eight seeds now stall for 3.3 to 3.9 s, against a least time of 3.3 s.

A lower threshold without such a segment was not tried again. A full downlink already causes wrong verdicts at the present one, and a cluster whose radios all lose 12% would move every role to the fast posts.

**Test.** `RadioPartitionTest.reportsForTheShardsOfJammedRadiosAreSaved` is an expected failure.
