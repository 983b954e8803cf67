# Too little processor time

## Problem

On overloaded machines, `chaos` had shards that saved nothing for minutes. Two causes were possible: a state from which the
protocol does not recover, or a collapse that lasts as long as the overload.

- **The protocol recovers.** The simulator got a phase in which all posts run only in short slices, between pauses of up to 4 s,
  together with its other faults. All 11,500 such seeds converged. One found a wrong answer: a post that was paused beyond a
  retry's deadline passed on `superseded`, although the owner had forgotten that the first copy was the cause. It is now `unknown`.
- **Throughput collapsed.** The 24 posts of the brigade, confined to 3 cores for 60 s, answered 90% of the reports as `unknown`
  and at most 0.1% as `saved` from the 20th second on. They were normal again 20 s after they got their cores back. `chaos` with
  seed 10 on 6 cores again had shards without a `saved` result for 156 and 215 s.

Samples of one post showed empty send queues, an unchanged rate estimate, 8 iterations a second and round trips of 3 to 4 s. The
delay was in the receive queue. Each iteration read datagrams for 30 ms but admitted up to 2,000 new requests, so every request
was sequenced and saved after its deadline.

## Options

8 posts, 14,000 reports/s, all posts confined to one core for 40 s; one run each, without the first 5 s.

| New requests wait while the oldest unread datagram is older than | Saved per second | `unknown` per second | Normal after the overload |
| --- | --- | --- | --- |
| no limit | 0-800 | 12,400-13,500 | not within 15 s |
| 250 ms | 3,100-7,500 | 3,200-4,800 | within 5 s |
| 500 ms (chosen) | 6,500-9,200 | 2,500-4,300 | within 10 s |

A request that has waited 1 s is refused as `overloaded`, as before. A limit that follows the results' latency was not built: a
takeover also delays results by seconds, and its requests should wait.

A quarter of the reports still end as `unknown` under this overload, and the worst post's saved-to-shown p99 over the run is
15 s (28 s without a limit).
