# Measuring the link rate

## Problem

A 10 Mbit/s link falls to 256 kbit/s and returns, while bursts of 20% random loss must not slow anything. Loss therefore
cannot be the congestion signal. The bottleneck is a post's access link, which 15 or more peers share.

## Options

- **A congestion window per path** (not built). It cannot prefer one peer's `LOG` to another's `PICTURE`, a takeover
  burst would start from a small window, and it yields no rate for the link as a whole.
- **One estimate per direction of the access link** (chosen). A queue that most peers see at once is local; while it
  stands, the delivered rate is the link rate.

## What failed

All figures are from 16 simulated posts with a 1.2 s round trip, 510 kbit/s of demand each, one link cut to 256 kbit/s.

| Attempt | Result | Fix |
| --- | --- | --- |
| estimate = 0.88 x the latest delivered rate | a wrong delay baseline ratcheted an idle 10 Mbit/s link down to 56 kbit/s | upper quartile of the episode; a delay that persists under underuse resets the baseline |
| uplink rate = acknowledged bytes per local interval | the collapsed downlink drops acknowledgements too: estimate 67 kbit/s, all of it heartbeats | rate per peer on the peer's clock, held for 3 s: 196 to 240 kbit/s |
| equal downlink shares | a 32 kbit/s `LOG` stream got a fifteenth of the link; its delay grew without bound (30 s after 35 s) | weights 16, 4, 1 by backlog priority: 1 to 7 s |
| growth exp(0.004 t^3) | the uplink overshot to 1,071 kbit/s before feedback arrived (measured together with the low estimate above) | 0.002 |
| recovery by growth alone | 10 to 11 s to return to 10 Mbit/s; by design, an idle slow link would also grow back to "fast" and retake its roles | a train of 7 datagrams each way: 3 to 4 s, for 34 kbit/s of the slow uplink |
| slow growth after every queue | a saturated radio that gets 15 votes three times in every 5 s carried 162 to 188 kbit/s of picture | return to the configured rate at once if the link delivered it: 199 to 200 kbit/s |

Two later errors, from other clusters:

| Error | Evidence | Fix |
| --- | --- | --- |
| a healthy radio measured at 190 kbit/s | in both of two simulated brigades, one radio after the votes of a handoff: the estimate came from one interval, which holds only 8 datagrams | a mean of 90% over the whole queue proves the configured rate |
| satellite posts measured as radios in a cold start of 96 machines | when 7 of 8 simulated posts read ever later, the eighth estimates its uplink at 54 kbit/s | receivers flag a queue that they see from most senders: 10,000 kbit/s |

Offering no burst while the downlink has a queue failed: 40 senders into 3 Mbit/s delivered 1,364 instead of 1,945 kbit/s.

## Remaining weaknesses

- The first 3 to 4 s after a collapse lose about 80% of the datagrams, because feedback takes a round trip and is lost
  too. The collapsed post and its partners can suspect each other then. Other pairs see no change in delay.
- A collapsed post is offered more forwarded requests than its link carries, and those outrank the picture. In a
  simulated brigade its picture stood still for the whole 40 s fault, and was current 8 s after the link returned.

## Datagrams that waited during a pause

After a simulated pause of 20 to 100 s, a satellite post took itself for a radio for 4 to 12 s, and its cluster time was up to 53 s
wrong for a moment. The datagrams in its socket buffer counted as delay samples, their 16-bit timestamps had wrapped, and the overflow
counted as loss. Such datagrams are now delivered but not measured, for 1.5 s, or up to 5 s with a backlog. The rate then stays
10,000 kbit/s and the time within 0.5 s. Discarding them was not built: it would cost a round trip after every long collection.

A post that shared a core with 60 busy loops had no single long pause, yet its cluster time fell 14 s behind, and it showed old
tracks as fresh. The queue's delay had become the baseline. A post now keeps its earlier clock readings during any receive backlog.
