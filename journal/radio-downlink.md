# Headroom on a radio's downlink

## Problem

Real `brigade` runs of neighbouring commits gave radios a submit-to-shown p99 between 2.05 and 3.85 s. `field-no-accuracy` and
`brigade-radar` missed their targets in the simulator too.

*Replay* figures send one relay's recorded input through the real stream and link layer. That was a scratch program. Each is one
deterministic run of 40 to 60 s on seed 3, and losses move its p99 by about 0.05 s, or by 0.5 s while a backlog drains.

## The brigade's p99 was the end of the first load

One real run of `55e3253`, seed 3, with a warm-up of 50 s. The cells are one radio's saved-to-shown p99, and the other seven were alike.

| Second | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 76, the kill | From 90 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, s | 22 | 24 | 16 | 12 | 4.9 | 2.9 | 1.6 | 2.0 | 1.1 to 1.5 |
| Received, kbit/s | 97 | 174 | 208 | 249 | 237 | 243 | 243 | 243 | 227 to 253 |

The first states of 60,000 tracks take 82 bits each, or over 20 s of the link. The steady load leaves about 7% of the link for them.
Three late seconds of 300 decide a p99, so the figure depended on whether the backlog ended before the warm-up did. The relays were
still compiling their code, with iterations of 300 to 570 ms, and the pacer credited only 100 ms of each.

## Where the bits go

Received kbit/s of a full link, simulated, with the load of `field-no-accuracy`. The first row has 8 posts and seed 3. The second has 24
posts and seed 4, and gives the range of six radios. Losses and the pacing margin take the rest of the 256.

| | Picture | Requests, results | Log acknowledgements | Link headers, acknowledgements, status | Ethernet to encryption | Datagrams/s |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 203 to 205 | 10 | 2.0 | 6.7 | 22 | 42 |
| After | 214 to 221 | 7 to 10 | 2.0 | 4.1 to 4.6 | 14 to 15 | 27 to 30 |

A fifth of the field's tracks are also reported at a second post. Those of a radio came straight from that post, and each request and
acknowledgement had its own datagram.

## Changes

| Change, by itself | Gain |
| --- | --- |
| Requests for a radio's shard go through a relay with little delay | About 15 datagrams/s, which is most of the table's gain |
| An answer with one result is 3 bytes shorter | 1.6 kbit/s at brigade load, by calculation |
| A frame is encoded when the pacer opens, and counts the other channels' bytes | Brigade replay: p50 from 859 to 835 ms; p99 from 1,466 to 1,368 and 1,409 ms with margins of 20 and 50 bytes |
| The pacer credits 250 ms, and a frame can use all of it | A relay that polls every 250 ms delivers over 210 kbit/s; 100 ms of credit allow about 100 |

A geostationary relay would add over half a second to such a request, so there it still goes directly.

## Holding, again

`574c381` had a better median on `brigade-radar` than the plain sweep: 1.5 against 2.9 s on real posts. The new rule needs no
controller. The age of the oldest change is the deadline, and a pass skips the frequent tracks that can wait for the next pass.

| Radar replay | p50 | p99 | Watched p99, s |
| --- | --- | --- | --- |
| Plain sweep | 2.72 | 6.23 | 1.33 |
| The watched deadline grows with the square of the watched share | 2.61 | 5.96 | 1.54 |
| Also holding (chosen, with a slightly shorter watched deadline) | 1.97 | 5.77 | 1.57 |

Holding compacts 3 points more, but the change flags rise from 0.8 to 1.9 bits per state.

## What failed

- **Holding in every long backlog.** It concentrates the backlog on fewer tracks, so a temporary one ends later. The field's first load
  ended 4 s later, and `field-no-accuracy` went from 3.2 s to between 3.1 and 6.3 s. The hold time is now limited in proportion to the overload.
- **Sending a track right after its last report that fits the deadline.** The radar's p99 was 6.3 to 7.0 s.
- **New tracks by their real age instead of as bulk.** The first load ended only 1 to 2 s sooner.
- **Retransmissions that bypass the pacer.** The brigade's p99 was 1,411 against 1,409 ms; they probably wait in the modem instead. By
  calculation a stall takes 455 ms, of which 350 are the round trip and 80 two datagram times. A radio already reports a gap at once, so
  faster detection has little to gain. Sending each retransmission twice would gain about 40 ms for 2.5% of the link, and was not built.
  **The stall remains.**
- **Sweeps every 400 instead of 500 ms.** They gained 77 ms and cost 0.24 wire bits, which the target of 12 does not have.
- **More codec contexts.** Domain and sample count for the change flags gained 0.03 of 12 bits. Sample counts for the regressions, a long
  mean of speed and course, and its run length as a context each gained under 0.02.

## Real runs

24 posts on 16 cores of a busy machine, one run each, with the scenario's warm-up.

| Scenario | Seed; length | Saved-to-shown p50, p99 | Watched p99 | Remark |
| --- | --- | --- | --- | --- |
| `brigade`, before holding | 31; 180 s | 0.81, **1.61 s** | | Submit-to-shown **2.14 s**, 11.87 bits. Seven radios had at most 1.41 and 1.99 s. The eighth was 2.5 s behind for 8 s around the kill, which is not explained. |
| `brigade-radar`, holding without its limit | 31; 180 s | 2.01, **6.12 s** | 1.45 s | |
| `field-no-accuracy`, before holding | 4; 120 s | 2.95, **20.2 s** | 0.88 s | Shards stalled for up to 37 s in the cold start, and the first load lasted until second 110. One radio then stayed near 5 s, which is not explained. |
| `field`, `91fb5e3` | 32; 180 s | 0.54, **6.58 s** | **1.62 s** | The run had 26 violations and 14 false takeovers. The radios had 1.10 to 6.58 s: the first load ended between seconds 64 and 84, and the p99 was then near 1.0 s until the second kill. The worst radio received 18 kbit/s more than the others, which is not explained. |
