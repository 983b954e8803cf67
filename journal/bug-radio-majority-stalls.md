# A cluster of mostly radios stalls shards under jamming and partitions

K50. Found by the project's own fault tests. Partly fixed.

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

`experiments/radio-return-moves.patch`, on `6bdec99d`, avoids two kinds of needless move at the return: to a group of three radios, and away from a radio that
is a member already. With seed 1 it removed the six false takeovers. Only these scenario runs have tested it.
