# A link that falls to a radio's rate stalls shards and delays the picture

K49 and K62. Found by the project's own fault tests. An independent check of a record reproduced both. The stall is fixed, and the lag is open; see [the last section](#giving-up-every-role).

**How it shows.** After a fall from 10 Mbit/s to 256 kbit/s, the post's shards stall for 5.7 to 7 s, and its picture is about 10 s
behind, or up to 20 s with 60,000 tracks.

**Cause.** Peers send at the old rate until they learn of the fall, about 3 s later. Most datagrams are lost meanwhile. Only then
do the takeovers and the compacted stream start.

**Partial fix of the stall.** A post prepares its vote when the path to its standby alone has a queue. Once that queue also loses
datagrams, it replaces the partner without waiting for its announcement. All shards but that post's home shards then resume within 5 s
(`StallLimitTest.linkFallStallsNoShardOutsideItsHome`). Those stay with it, and take 5.1 s with seed 1: its peers learn of the new
session after 3.2 s, a report reaches it after 4.4 s, and its standby 0.6 s later. Sending without the ingress's delay after a reset
gained only 50 ms, and was undone.

**The picture's timeline.** Between geostationary posts, the post detects the fall after 2.5 s. The new session and the seeding take two
more round trips, so the first states arrive at 5 s, and the backlog takes until 8.5 s. Even an immediate detection would leave those
2.4 s. `lag_ms` states the delay throughout.

**The least time.** The queue overflows before any sender can know of the fall. A lost update takes 0.6 s to be missed, 0.6 s to be
requested and 0.6 s to arrive, and the evidence of its loss waits 0.5 s in the full queue. That is 2.3 s between geostationary posts.

**Attempt.** `experiments/early-rate-detection.patch` measures the rate twice as often, and reacts to a queue after 0.4 s. The test's
lag fell only from 7.6 to 6.6 s, and `RateEstimatorTest` showed that a burst then cut a healthy link's estimate to a tenth. It was undone.

**Earlier detection.** Under a light load the delivered rate only halves, so the estimate waited 1.5 s for a standing queue, although the
queue was full and lost a fifth of its datagrams after 1.2 s. Such a queue on a fast link that delivers a radio's rate now decides after 1 s
(`RateEstimatorTest.fallUnderALightLoadIsMeasuredOnceTheFullQueueLosesDatagrams`). Of 22 seeds of the stall test, 15 are now within 5 s,
against 3, and the worst takes 6.5 s, against 8.4 s. The cost is that an idle link which shows those signs for 1.0 to 1.5 s now counts as a radio.

**What remains.** The peers send at the old rate for another second, so the first report of the new session meets a full queue. If it is
lost there, its retransmission adds 1.5 s. Seed 3 shows that, and rose from 5.4 to 6.5 s.

**Test.** `LagLimitTest.linkFallsToTheRateOfARadio` is an expected failure.

**Replica groups.** If the post is a second standby, the owner needs a prepare phase, and the shard stalled for 4.7 to 5.1 s between geostationary
posts. `StallLimitTest.linkFallStallsNoShardOutsideItsHome` passes again since [a removal saves at once](replica-groups.md#shorter-stalls).

## Giving up every role

With two standbys for each home shard, the post of that test kept three of its four sessions, and all their backlog. An expected failure hid
how much worse that was than the figures above. The post now replaces every session and loses every role, as after a
[failover](bearers.md#the-relay-first). The rule for home shards and the class `LinkDegradation` are gone.

| Five geostationary posts, 4,000 reports/s, seeds 1 to 8 | Longest stall | The post's longest lag |
| --- | --- | --- |
| Home shards stay | 8.5 s to the end of the 10 s measured | 7.8 to 12.4 s |
| Every role goes | 4.3 to 4.5 s | 5.5 to 6.4 s |
| Also, the traffic of discarded sessions no longer counts in the downlink's shares | 4.3 to 4.5 s | 3.7 to 4.7 s |

Before the last change, the relay had a fifth of an idle downlink for 3 s. A pause of 100, 200 or 350 ms before the new sessions made no difference.
The floor of this design is about 3.6 s: 1.4 s until the fall is measured, and a round trip through two full queues.

**Cost.** The plan returns a home shard after 12 to 25 s, and only if the link can carry its reports. At 10,000 reports/s among four posts it cannot, so the post
forwards everything. It then accepted 48% of its reports, against over half before, so a degraded post may now forward with 65% of its uplink.

After [the work on a radio's link](time-radio-link.md), the test has 3.4 s with seed 1, which is at that floor. The 2 s would need the fall to be known within a round trip.
