# The picture after a change of standby

## Problem

`division-proxy` missed its 2 s after the kill, and collapsed when its host was slow. The guess in [scale.md](scale.md#the-breaking-rate)
was that new standbys encode for each subscriber separately. That was one of four causes. A log of every seed and a profile of three
posts showed the others:

| Cause | Evidence |
| --- | --- |
| A subscriber that adds or removes a shard left the shared stream | Each saved update went to 15 backlogs, also at the post that only lost a shard |
| Subscribers first tried other replicas | At least 9 posts seeded all four of the lost standby's shards for subscribers, which then did the same again at the new standbys. The lost post counted as alive until every beacon had changed, so its silence looked like a failed path |
| Each offer sorted a shard by id | 330 ms per post for 48,000 tracks, about 70% of it in the sort, on the thread that also votes |
| Standbys were chosen by a hash of the shard | Two of 15 posts got two of the 8 shards each, and stayed 1.5 s behind for 15 s |

## Options for a new shard

| Option | Verdict |
| --- | --- |
| A second stream per subscriber | Not built. The new shard would still be seeded and encoded per subscriber, and the streams would need a merge or keep their extra headers |
| Replay one recorded stream to each subscriber | Not built. Positions and seeds differ per subscriber, and the record needs a limit |
| Hold the requests for up to 0.3 s, and change one fork of the encoder for all who made them | Chosen. Only the source changes, and a subscriber that is late costs one more encoder |

An earlier estimate had rejected the last option because it could not seed per subscriber. It need not: in the logs, the subscribers
of a group agreed with the source in 62 to 64 of 64 buckets.

A group's initial entries have no priority. A review measured what that costs on links of 1,100 kbit/s: a watched update took 900 ms
instead of 350, and an empty post's first watermark 2,550 ms instead of 800. Entries that would take over 1 s of a link therefore go to private streams.

## What each change gains

The groups by themselves, in a scratch variant of `DisseminationCostBenchmark 72 0 600000 200000` whose measured post gains a shard,
twice. The counts are deterministic:

| | States encoded in the next 6 s | In the 6 s after those |
| --- | --- | --- |
| Before | 377,418; 445,049 | 20,125; 23,718 |
| After | 20,394; 23,532 | 20,125; 23,710 |

`division-proxy` with the kill at 72 s and 32 s measured, so that the loss weighs nearly 6 times as much as at full length. Each row adds to
the one before, and each value is one run. The host was slow: a protocol thread took 0.47 core without a fault, against 0.38 in earlier runs.
The rows are therefore not separated from its noise.

| Change | Satellite submit-to-shown p99, s | Standby replacement, s | Withheld by the host, s |
| --- | --- | --- | --- |
| `8cef62c` | 19.3, 18.5 | 9.1, 8.2 | 173, 141 |
| Groups; seeds ordered by hash | 10.2 | 4.6 | 42 |
| No other replica while the owner also misses the standby | 6.5, 6.6, 3.8 | 4.0, 4.4, 3.9 | 39, 37, 15 |
| Each owner chooses the post opposite it; groups of one; cheaper comparison of dictionaries | 4.7 | 4.4 | 42 |

The opposite post was a mistake: the lost post's partners chose each other, and all of them were already sending logs. The distance is
now a quarter of the founders. In that run, the lost post's partners also still tried other replicas, because their timeout is half as long. They now wait 1.5
round trips instead of 0.5 s.

That wait and the 0.1 s for requests cost a subscriber whose path to a standby is cut. Time until it shows an update that was saved at
the cut, with 8 simulated satellite posts and 36 seeds:

| | Least, s | Median | Most |
| --- | --- | --- | --- |
| Before | 1.51 | 2.13 | 3.58 |
| After | 1.58 | 2.21 | 3.08 |

## All changes together

`division-proxy` at full length, alternately, with seeds 711 to 713 on an otherwise idle 32-core machine:

| | `6fbac8e` | `49eda69` |
| --- | --- | --- |
| Satellite submit-to-shown p99, s | 4.97, 4.69, 6.74 | 3.37, 1.70, 1.71 |
| Satellite saved-to-shown p99, s | 3.95, 3.69, 4.88 | 2.48, 0.99, 0.99 |
| Radio, watched, p99, s | 4.99, 4.07, 6.08 | 2.09, 1.61, 1.77 |
| Standby replacement, s; over 5 is a violation | 4.09, 4.18, 7.91 | 4.04, 2.95, 3.09 |
| Reports refused or `unknown` | 0.22%, 0.21%, 0.87% | 2.95%, 0.02%, 0.02% |
| Processor time withheld by the host, s | 20, 14, 5 | 163, 29, 14 |

One earlier run, with seed 501 and diagnostic output, before the review's changes and with 41 s withheld, gave 2.00 s and 1.96 s.

## Not solved

- In the 3.5 s after the kill, the 19 posts' compilers take 16 processor seconds, half as much as their protocol threads. With the load generator, the
  proxy then needs all 32 cores.
- The proxy's posts own and stand by for 5 times a division's tracks. One of them promoted about 10 MB a second and marked its heap every 7 to 10 s, for 1 to 2.3 s.
- Two groups whose dictionaries differ in over 2% of the tracks merge only after 30 s.
