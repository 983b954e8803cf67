# A link that falls to a radio's rate, and a brigade of radios

Figures are simulated (`LoadedCluster`), one seed each, unless stated. The changes were measured together, not one by one, except
where stated.

## The problem

8 satellite posts at a 1.2 s round trip and a radio, 10,000 reports/s, 30,000 tracks; one satellite link falls to
256 kbit/s for 40 s. A per-second account of that post's bytes showed five causes of its frozen picture:

1. The downlink's rate was known after 2 s, but the uplink kept sending 700 kbit/s until 5 s: its feedback crosses the
   saturated downlink. The announcement and the votes were lost in that queue. The estimate then fell to 87 kbit/s,
   because the loss average still held the 75% of the fall.
2. Pool shards left by handoff, which sends the log over the slow link. Until then the other posts forwarded requests
   to it at 150 kbit/s, ahead of the picture.
3. An underused uplink's estimate grew without evidence, so the next burst overflowed (90 kbit/s of retransmissions).
4. Requests beyond capacity waited until their deadline was near, and were then sent.
5. A relay got the remaining time less two round trips: 2.1 s, for a job that takes 2.4 s.

| | Before | After |
| --- | --- | --- |
| Relay chosen | 5 s | 5 s |
| Pool shards shed | 17-19 s | 6 s |
| Standby roles shed | 9 s | 8 s |
| Picture flows again (over 5,000 states/s) | 25 s | 11 s |
| Lag back under 2 s | not within the fault | 34 s |
| Other posts answer `unknown` until | 22 s | 10 s |

With 16 satellite posts and 60,000 tracks the roles left at the same times, but the lag still grew at 40 s.

## The backlog of the fall

16 satellite posts at a 1.2 s round trip, 60,000 tracks, 20,000 reports/s. Peers send at the fast rate for about 3 s after
the fall, and 80% of that is lost. The channels are reliable, so about 3 Mbit of superseded states and expired requests
were retransmitted at 256 kbit/s. The subscription at the relay waited behind the uplink's part of it for 20 s.

Each row adds to the one before it. Seeds differ by 1 to 2 s, so smaller steps are not significant.

| Change | Longest saved-to-shown | Note |
| --- | --- | --- |
| Start | over 35 s | still 40 s behind at 40 s |
| A collapse of the delivered rate counts as overflow; no wait for the first choice of relay; past states instead of an inventory; sessions without a pair are reset | over 30 s | Relay at 2 s instead of 5 s, but the estimate was 116 kbit/s, and heartbeats took all of it |
| Datagrams of old sessions count as delivered; slower growth; home shards keep their standbys | 21.6 s | Half of the peers are partners, and kept their backlog for 8 s |
| Pairs are reset too, except those of home shards; admission by bytes and by the age of unacknowledged data | 18.4 s | Other posts' refusals fell from 1,436 to 197 |
| Other posts hold a pool shard's requests until its takeover | 15.4, 16.5 s | They had sent 770 kbit of them again, and got as much back in refusals |
| The relay is a post whose session is reset | over 27 s | Two faults, below |
| Both faults fixed; heartbeats three times rarer for 4 s | 14.3, 15.6, 16.5 s | Uplink headers 80 instead of 150 kbit/s. The choice of relay gained nothing measurable |

The first fault: offers arrived seconds before their subscriptions, so the relay took the seeded slots for obsolete ones and
restarted its codec. Each shard is now subscribed right after its offer. The second: before the fall was measured, the post
suspected its partners and took over their shards. Loss across all senders now lengthens its timeouts.

Of the 15 s, 4 s pass until the peers have slowed down, and the sweep of 60,000 tracks at 24 bits takes 8 s. The other 3 s are
downlink that the relay does not use: its share follows measured use, which is 2 s old. The lag then settles at 4 to 5 s.

In a real run, the reported lag of the busiest post peaked at 20 s and then fell to 4 s; before, it grew to 45 s. The reported
lag is an upper estimate, about 3 s above the longest saved-to-shown time in simulation.

A second real run of 90 s was short of processor time until 15 s after the fall. The slow post's lag took the same course, but
its relay's saved-to-shown p99 was 3.2 s, against at most 1.3 s at six other satellite posts that were read. That relay stalled for
up to 606 ms just after it was chosen, and replaced the slow post as a standby 3 to 4 s after the other owners. Seeding 60,000 tracks on a
saturated machine is the likely cause; it was not confirmed. Neither run had a violation or a false takeover.

What failed:

- Holding forwarded requests while offers wait for the uplink: 16.4 and 17.4 s. The seeds were late because they were lost
  in the peers' last second of traffic, not because the offers were.
- Skipping only the picture's part of lost segments was rejected on paper. Segments mix channels, repairs combine their
  bytes, and the emptied segments would still cost 1 Mbit of headers.
- A real run showed the uplink at 45 kbit/s for one second. The likely cause is the interval of a train, which does not count as
  delivered. A slow link's estimate now needs five samples to fall by more than a third.

## A false takeover in a cold start

One real run had a takeover 7 s after the load began. The logs show 15 posts stalled in the same second for 315 to 635 ms, while
their resident memory grew by up to 30 MiB: the first young collection under load. It also stops the thread that sends
heartbeats for a stalled post. 24 posts on 13 cores of a busy machine reproduced it, in one run of 25 s each:

| | False takeovers | First four pauses: median, longest | System time per pause |
| --- | --- | --- | --- |
| Before | 4 | 339, 942 ms | 59 ms |
| The heap is touched at the start, and a local pause lengthens timeouts | 0 | 173, 387 ms | 2 ms |

The shorter pauses would have been enough in that run; the longer timeout is shown only by its unit test. It changes nothing
while pauses stay below 200 ms. A longer timeout for the first minute was rejected, because it slows true takeovers.

## Options

- **Reset every session at the fall**, to discard stale queues. Rejected on paper: a reset seals the slow post's standby
  roles, and a sealed standby proposes itself, so the slow post would win shards. It was built later, with a
  slow post that leaves the next epoch to its partners for 6 s.
- **Handoff or takeover for pool shards.** The standby has the log, so takeover moves nothing over the slow link. Its
  cost is that requests in flight are retried. Chosen, only for a post whose roster rate is fast.
- **Strict priority or a reserved share for the picture.** Reserved, but only for a segment that has waited 200 ms, so
  that an install on a healthy link is not slowed.
- **Trains every 5 s** halve their cost, but miss the tested 4 s recovery. They are 3 s apart: 31 kbit/s of uplink.

## A slight overload

At 800 reports/s the post offers about 270 kbit/s. The queue stayed below 800 ms and the loss below 8%, so the estimate
fell only to half of 10 Mbit/s, and after 2 s the queue was taken for propagation delay. Detection took 9 s, and on real
links it could fail altogether. A delay that rises in four consecutive intervals now counts as saturation, and the floor
applies to the estimate rather than to each sample, where it had outvoted the true rates.

## Only radios

The protocol worked unchanged. At 24 radios and 2,000 reports/s, however, saved-to-shown p99 was 14.5 s: standbys were
chosen by a hash, so some uplinks published several owners' shards to 23 subscribers. Making each radio the standby of
its predecessor in the roster gave 0.84 s.

## What remains

At a 1.2 s round trip, a forwarded report of the slow post needs three round trips, 3.6 of its 4.5 s. One lost datagram
makes the requests behind it `unknown`, although they are saved: 4 to 5% of that post's results. Repairs on the uplink
would halve that, but take the capacity of as many requests, which would then not be saved at all.

Requests that were sent before the fall is measured are `unknown` too: about 3,500 at that post and 4,500 at the others.

The reset costs something where little is stale. A separate simulation had a link that alternates between 4 s at 256 kbit/s and 12 s
at full rate: 1.7% of the reports were refused instead of 0.4%, and 4.8% were `unknown` instead of 4.5%. When 3 of 6 links became slow
at once, the first 10 s had 6,000 to 6,400 `unknown` results instead of 3,100 to 4,500.
