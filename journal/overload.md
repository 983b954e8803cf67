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

## Votes behind the picture

Problem: with 24 posts on 16 to 18 cores, the first standby replacement took 3.4 to 5.3 s, against 2.9 s on 32 quiet cores. Later
losses did not show it. Measured per thread, over the 3.5 s after the kill and summed over the posts, in processor seconds:

| Threads | Steady | First loss | Cause |
| --- | --- | --- | --- |
| C2 and C1 compilers | 1.3 | 17 | Code that runs for the first time, and 72 deoptimized methods per post |
| HTTP | 3.7 | 8.6 | TLS handshakes: the sensors' requests wait for the takeover, so their pools grow once |
| Protocol | 11.6 | 12.7 | It also waited 28 s for a core |

The slowest post's protocol thread was always runnable and got a quarter of a core. As a new standby, it seeded and encoded for
14 subscribers. Its votes waited behind that work, in the receive queue and in iterations of up to 440 ms. The publisher's budget
was 250 states per elapsed millisecond, so each long iteration lengthened the next.

Each row lists single runs of `brigade` with the kill at 72 s, on 16 cores beside other work; the last two of row 1 alternated with row 4.

| Variant | Takeover, s | Standby replacement, s |
| --- | --- | --- |
| `582a469` | 2.43, 2.18, 2.45 | 5.27, 3.36, 3.47 |
| Picture messages wait in a queue; decoding and encoding have time slices | 2.39, 2.50 | 4.37, 3.55 |
| The same, and the compilers at nice 5 (chosen) | 2.41 | 3.21 |
| The same, and the HTTP threads at nice 4 | 2.50, 2.56 | 2.88, 3.20 |
| On 18 cores: `582a469`; with the compilers at nice 19; with no uncommon traps | 2.27; 2.22; 2.34 | 4.38; 3.14; 3.13 |

The queue alone emptied the receive queue, but the thread still lacked the processor. Nice 19 would starve the compilers at a cold
start, and code without traps costs 7% for good. Lower HTTP threads would delay consoles, and did not shorten the takeover.

The chosen pair also helps under sustained overload. Eight posts at 14,000 reports/s started on four cores and were confined to
one for 40 s. Two runs of each version ran side by side; the fractions include the cold start.

| | Saved | Refused | `unknown` | Saved-to-shown p99, s |
| --- | --- | --- | --- | --- |
| `582a469` | 77%, 82% | 13%, 11% | 9.2%, 5.7% | 11.0, 5.7 |
| Chosen | 91%, 91% | 4.8%, 4.1% | 2.3%, 2.7% | 3.0, 4.4 |

## Degrading under a quota

Problem: `cold-start` failed 53 to 59% of its reports, with stalls of a minute. Five posts with half a core each and 12,000 reports/s saved 0.2%. Of
that half core, the protocol thread got 0.07. The HTTP threads took 0.10, mostly for retries and handshakes, the fan-out 0.08 for the local contacts of
reports that had failed, and the compilers 0.17. Every admitted request missed its deadline, cost its full price, and came back up to three times.

Single runs of 40 s on four cores of a busy machine, with the `field` load from the first second. Each row adds to the one before it. From the third
row on there were four posts and 10,000 reports/s, so the step to it is not one change's gain.

| Change | Failed | Longest stall, s | False takeovers | Slowest result, s |
| --- | --- | --- | --- | --- |
| Before | 99.6% | 55 | 22 | 8.1 |
| Under pressure: a period of 20 ms, a fan-out cycle of 200 ms, 250 contacts a second, 503 from a late event loop, and an earlier timeout. The new warm-up. | 94.5% | 44 | 32 | 4.9 |
| A window for pending requests; a warm-up that frees its memory | 31% | 2.6 | 0 | 4.5 |
| Each post on one processor, by hand; a faster reopening; the warm-up at nice 15 | 3.3% | 1.2 | 0 | 3.6 |
| The same without the confinement, in two runs; the second had a profiler and 25 s | 6.5%; 22% | 1.4 | 0 | 4.4 |
| **Chosen:** the post confines itself; the window follows `unknown` results; the history at nice 10; deferred checkpoints; 2 s in the input queue | **0** | 0.5 | 0 | 2.9 |

- **Pressure** is the share of time in which the protocol thread is ready but does not run. It covers a quota, a busy machine and stolen time alike,
  and is zero for a thread that is only busy. The fan-out's share fell from 0.08 to 0.01 core.
- **Priorities do nothing under a quota,** because each thread has a processor of its own and all spend the quota together. C2 took half of it, while the
  work itself needed 0.23 core. The JVM cannot pause C2, and a compiler directive would exclude methods for good. On one processor, C2 gets only idle time.
  By itself, on posts without a warm-up at 8,000 reports/s, that took the failures from 72% to 40%.
- **The first window closed when any result was late.** At full size, a submission spans every owner, so one slow owner closed all windows, and nearly
  everything was refused for 8 s. It now closes when a quarter of the results are `unknown`. A window per owner inside `Ingress` would be more exact, and was
  not built. In a model of one queue, weighting fast answers threefold made the window oscillate; a weight inverse to the latency does not.
- **A wrong belief lasted for eight full-size runs:** that the confinement worked. `ip netns exec` mounts a new `/sys`, so no lab post saw its quota. The
  lab now uses `nsenter`. Without the confinement, 26 to 32% of the first 50 s failed on quiet hosts, with stalls of 2.8 to 5.3 s, and 52 to 87% on hosts that
  withheld processor time, with stalls of up to 37 s.

### At full size

One run of `cold-start` with seed 91501, for 120 s on 32 cores, of which the host withheld about a tenth. It **still misses** its targets:

| | Before, 60 s | Now | Target |
| --- | --- | --- | --- |
| Failed reports | 53 to 59% | 22% | 1% |
| Longest stall | 55 to 63 s | 15 s | 5 s |
| False takeovers | | 31 | 0 |
| Slowest result | | 4.7 s | 5 s |

The runs differ in length, and the build also has a cheaper codec and smaller tracks. Four fifths of the failed attempts are in the first
25 s; after 72 s nothing was refused. What stands in the way:

- On that host the warm-up showed only 10,500 updates, so C1 and C2 still took 0.15 of the half core in the first 18 s, and the rest ran in slow code.
- The first load of 60,000 tracks arrives within 10 s. Inputs then wait for up to 2.5 s at each of four hops, and the window learns of it only from the first
  `unknown` results, 4.5 s later. Such posts count as impaired, which causes the takeovers.
- A warm relay needs 0.8 core for the `brigade` load, and a plain post 0.5. Half a core suffices only with the slowdown, so no post has time to catch up.

`field` refused no report and broke no promise in three runs on hosts that withheld processor time, against 15,000 and 210,000 refusals before.

The slowdown first began when 15% of the time was denied. In a `brigade` run whose host withheld a quarter for 50 s, it doubled every post's periods, although
all kept up; by calculation that added 0.1 s to the p99 of 1.46 s. It now begins at 27%, and is full at 45% as before. No run has measured that change.

A post without a warm-up still stalls once, for 10 s, when a full load meets it on half a core: it admits 4.5 s of load before the first `unknown` result.
A window that starts closed would prevent that, but would refuse the first load of every small cluster on a busy machine.
