# Loss recovery

## Problem

A satellite path has 300 ms of delay and 1% loss, and saved-to-shown must have a p99 of 600 ms. Channels are ordered,
so a loss also holds back everything sent during the retransmission's round trip. At 25 messages/s that is about 15% of
all messages, not 1%. A radio has the opposite problem: the picture needs nearly all of its 256 kbit/s.

## Options

Both are in the product, behind `LossRecovery`.

- **Retransmission:** selective acknowledgement; a segment is lost once a later datagram is acknowledged.
- **Forward error correction (FEC):** the same, plus sliding-window random linear repairs over GF(256). A repair that
  fits shares the next datagram. Otherwise there are 0.08 + 2.5 x loss repairs per segment and 1 to 6 after the last.

Not built: sending every datagram twice doubles the packet rate, which is what costs CPU; XOR parity restores one loss
per group, too few for a 107-segment burst or 20% loss; a block code makes a slow stream wait for its block.

## Measurements

`LinkBenchmark`, 10 simulated minutes per case, seeds 1 to 3, every message checked byte for byte. Ranges cover the seeds.

| Case | Delay p99, retransmission | Delay p99, FEC | Wire kbit/s | Datagrams/s |
| --- | --- | --- | --- | --- |
| satellite, 25 x 200 B/s | 940-955 ms | 305-345 ms | 58 -> 100 | 25.3 -> 25.1 |
| the same, 20% loss | 2,725-3,195 | 620-635 | 58 -> 86 | 31.4 -> 28.2 |
| satellite, 150 KB bursts | 1,115 (median 975) | 450-455 | 644 -> 722 | 66 -> 72 |
| radio uplink, 20 x 200 B/s | 650 | 245 | 47 -> 79 | 20.5 -> 20.0 |
| towards a radio, 160 kbit/s | 770-815 | 455-470 | 171 -> 227 | 15.4 -> 20.1 |
| towards a radio, saturated | 785-830 | 550 | goodput 232 -> 186 | 21.3 |

## Decision

`AUTOMATIC` uses FEC except towards a slow link, from a saturated uplink, and below a round trip of 40 ms.

- On satellites retransmission misses the target outright, and FEC costs bytes that are spare and no datagrams.
- Towards a radio FEC gains 240 to 350 ms of p99 but takes 20% of the goodput. The picture would be compacted instead,
  which costs more than that, and the target of 12 wire bits per update counts repairs.
- The radio's roofline is 256 x 0.975 (loss) x 1450/1514 (transport) = 239.0 kbit/s. Retransmission reaches 97% of it.
  The rest is the pacing margin (1%), link headers (1.3%) and acknowledgements.

`CONTROL` segments are also sent twice on every path: they are small, and a vote towards a radio has no repair.

The picture's queue in the link layer was first two segments long, to keep datagrams full. One segment gives the same
232 kbit/s and lowers the saturated radio's delay by 50 ms.

## Many peers

72 simulated posts, all to all, 75 messages/s per peer; one run of 7 s each, seed 5. Demand per post is 4.7 or 7.0 Mbit/s.

| Variant | 4.7 Mbit/s: wire, datagrams/s, p99 | 7.0 Mbit/s: goodput, p99 |
| --- | --- | --- |
| fixed 10 ms packing, repairs always | 9,803 kbit/s (full), 3,923, 375 ms | 5,802 kbit/s, 605 ms |
| packing that limits headers to 15%, repairs always | 8,665, 2,030, 380 ms | 5,836, 600 ms |
| the same, no repairs above 90% of the uplink | 8,430, 2,034, 620 ms | 6,959, 1,015 ms |
| the same, no repairs above 97% (chosen) | 8,647, 2,026, 395 ms | 6,963, 1,015 ms |

The low p99 with repairs at 7.0 Mbit/s omits the sixth of the demand that was never sent. Stopping repairs also when the
receiver's share was small (with a 10% header budget) raised p99 to 870 ms at 4.7 Mbit/s.

## Fewer datagrams and repairs

`MeshBenchmark POSTS UPDATES_PER_SECOND 1`: link layers alone, with frames, logs and forwarded requests between all posts;
20 simulated seconds, one run each. Figures are one downlink's, and the delay p99 of one hop of the picture.

| Variant | 16 posts, 20,000/s | 72 posts, 200,000/s |
| --- | --- | --- |
| a repair every 40 ms, none above 35% load | 1,552 kbit/s, 535 datagrams/s, 310 ms | 6,145, 2,147, 955 ms |
| requests share datagrams; a repair every 75 to 190 ms; fewer acknowledgements | 1,297, 320, 355 ms | 6,948, 1,437, 435 ms |
| the same, with frames 100 ms apart at 72 posts and 4% more payload | 1,318, 319, 355 ms | 7,507, 1,322, 395 ms |
| requests wait up to 115 ms; a repair every 280 ms at that load (chosen) | 1,332, 319, 355 ms | 6,412, 894, 545 ms |

Sharing accounts for the datagrams, acknowledgements for 28 kbit/s at 16 posts, and the interval for the delay. Without
repairs, three lossy hops would come close to the division's 2 s. At 300,000 updates/s the 72 posts send no repairs and
carry the load in 7.7 Mbit/s with a p99 of 1.0 s (second variant).

A fixed interval of 75 ms or more failed on an idle link: two consecutive losses took 510 ms. The interval follows the load.

The link layer's own code was 5% of the protocol thread's samples on one of 96 real machines, so its poll still visits
every peer.

## A full downlink

In a `division` run on 96 machines, two posts fell behind during the warm-up and never recovered. Their downlinks carried 3.1 Mbit/s of
picture and 5.2 Mbit/s of repairs. The saturated senders always divided at least a quarter of the link, whatever the others used, so
the shares of 71 senders exceeded it. The resulting loss then multiplied the repairs.

Shares are now max-min fair, and a session that uses its whole share sends no repairs. `PacingTest` has the case: 71 senders
of 56 kbit/s, of which a quarter have a backlog. It is deterministic.

| Variant | Goodput, kbit/s |
| --- | --- |
| Before | 3,776 |
| No repairs in a full share, alone | 4,407 |
| Max-min shares, alone | 7,882 |
| Both (chosen) | 8,324 |

Above 68% of an uplink, all repairs used to stop. A loss between an owner and its standby delays a shard at every post, so those
sessions now keep theirs. In `PacingTest` their delay p99 falls from 985 ms to under 500. At 400,000 reports/s they cost 0.4 Mbit/s.

A link that had just fallen to 256 kbit/s got up to 112 kbit/s of repairs while its post caught up, because its measured loss was still
that of the fall. It now gets none for 20 s. In `DegradedLinksTest`'s rate drop, the longest lag was 8.4 to 10.4 s over five seeds, against
9.3 and 11.0 s in two before. Omitting only the repairs of full segments gave 8.4 to 10.7 s.
