# Warming up a post's code

Problem: in `field`, every stall and false takeover was in the first 20 s, while 24 posts used 23 to 26 cores against 10 later. A new JVM
loads classes, links lambdas and interprets, and its two compilers take as much time as the protocol and HTTP threads.

## Options

- **Simulated posts on a virtual clock.** Rejected by reasoning: C2 compiles for the classes that it has seen, so the real clock, transport and
  listener would discard that code. Netty and TLS, a third of the cold cost, would stay cold.
- **An AOT cache** needs JDK 25.
- **Chosen: four real servers inside the process,** one of them a radio, on loopback with keys of their own and without syncs. A small client
  sends reports and opens streams. Their log is discarded, and their errors end only the warm-up.

It runs in the background, and only at a post with an empty picture, in a roster of at least 12 posts. So tests and the demo do not pay
for it, and a post that restarts under load is not delayed. It ends with the first real load. `admin bootstrap` waits up to 14.5 s for it.

## Measurements

Four posts on four cores, each limited to half a core when the `field` load starts. One run per row:

| Build | Reports/s | Failed | Longest stall, s | False takeovers | C1 in the first 10 s, cores |
| --- | --- | --- | --- | --- | --- |
| No warm-up | 8,000 | 48% | 20.3 | 12 | 0.10 |
| 15 s, of which the setup took most; 3,600 reports | 8,000 | 0.98% | 2.8 | 0 | 0.035 |
| **Chosen:** it continues while the real cluster assigns its first roles; 4,600 to 12,800 reports | 8,000 | 0.001% | 1.4 | 0 | 0.032 |
| The same | 12,000 | 17%; 22% | 5.7; 10.5 | 0 | |
| The same | 14,000 | 69% | 39 | 13 | |

**`cold-start` itself still fails.** With seeds 91501 to 91503, for 60 s on 32 cores, 53 to 59% of the reports failed and shards stalled for
55 to 63 s. The busiest posts need more than half a core for that load even when they are warm. In the overloaded small run, a post's time went to
the protocol (18%), C2 (18%), HTTP (18%), the collector (15%), local contacts (11%) and the rest. A quota gives each runnable thread the
same share, so the protocol thread cannot get more than C2.

At 12,000 reports/s, no local contacts gave 20% failed, which is no gain. One collector thread gave 8% in one run with the same collector
time, and was not taken because of a division's pauses.

Not built: a warm-up after a restart with a stored picture, which would compete with the post's roles; and loss inside the warm-up, so the
link layer's repairs are still compiled under load.

## A warm-up on a virtual clock

Problem: among 24 starting posts, the warm-up showed 2,700 to 5,400 updates in 30 s, and about 100 where a post had 0.8 core. Five protocol threads
polled in interpreted code, and the private cluster spent most of the time on connecting. C2 thus compiled idle code, and discarded it at the first load.

Each row is one run of five or four posts on four cores of a busy machine, and adds to the one before it:

| Change | Updates shown by the warm-up | What it showed |
| --- | --- | --- |
| Before | 70 to 200 in 30 s | |
| One thread steps five posts on a virtual clock. The fifth makes a follower, which groups of three among three fast posts lacked. It loses 1% of the datagrams, and pauses a post. | 18,000 in 70 s | 650 MiB resident: 6,000 tracks kept first states in the majority, and the closed posts stayed reachable through their unanswered requests. |
| 1,200 tracks, one history, and results for a closed post's requests | 32,000 in 50 s | C2 got 0.23 to 0.28 core of one. |
| Its threads at nice 15, later 19 | 26,000 | C2 got 0.35 to 0.44 core, and compiled 3,400 methods instead of 2,100. |
| A full collection at its end | | The first load no longer began with 123 MB of garbage. |

It now takes up to 50 s, which is longer than a command may wait. So the bootstrap is no longer delayed, and a new post is `recovering` until the warm-up
ends or a track arrives. A cluster of 24 posts on 32 cores is ready about 20 s later than before. There the warm-up shows 28,000 to 37,000 updates on a
quiet host, and 5,000 to 19,000 on one that withholds processor time.

**What remains.** A post needs about 4,500 C2 compilations of 8 to 10 ms each, and 15,000 of C1. With 1.3 cores per post, the warm-up ends before C2 does:
in the first 17 s of `field`, C2 still takes 0.2 to 0.3 core. About 150 methods are deoptimized at the first load, among them the protocol's main loop,
because no warm-up is under pressure. A restarted post gets no warm-up, and its 0.95 core is still the highest of a `brigade` run.

Code without uncommon traps (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) has a tenth of the deoptimizations. Six pairs of full-size runs could
not separate its effect from the host's: on the only quiet pair, 28% of `cold-start`'s first 50 s failed with it and 26% without. Side by side on four
posts, it made the protocol thread 8% slower. It was not taken.

Question for a machine with 32 cores: does `cold-start` meet its targets once the posts can read their quota? [overload.md](overload.md) has the answer.

## The warm-up must finish

Problem: `cold-start` still failed 22% of its reports. In that run's first 15 s of load, a fast post's half core went to the protocol (0.14), HTTP (0.085), the
collector (0.10), C1 (0.05), C2 (0.03), the fan-out (0.03) and the history (0.02). Single iterations took 300 to 730 ms, datagrams waited 1.3 s, and the posts
therefore counted as impaired. The takeovers and their copies followed from that, after 7 s.

The cause was earlier. The warm-up had spent 20 of its 50 s on its setup, and had then run 160 rounds, so code that runs once per request or batch never reached C2.
On five free cores it ends by itself after 26 s, with 4,200 C2 compilations that take 25 s. C2's log has no dominant method: the ten largest take 8%, and
recompilations a fifth. Among 24 starting posts, each had got about half of the necessary processor time when the limit ended it.

| Change | Its own gain |
| --- | --- |
| The limit is 85 s instead of 50. Among 24 posts on 32 cores, the warm-up now ends by itself after 70 to 73 s. | 60,000 to 66,000 updates instead of 7,700 to 10,500, together with the next three rows |
| The real post polls every 20 ms while it is unready | Not separated; its idle polls had taken 6 of 55 s |
| C1 has its default thresholds again | After 45 s on one core, 3,552 methods of C2 instead of 3,103; 8 MiB less |
| A queued compilation stays for 2 s without a call, instead of 50 ms | 3,224 instead of 3,103, which is within the noise |
| `ApplyQueue` shrinks its rounds while one takes over 100 ms | Not separated |
| Under pressure, a marking awaits up to five times as much garbage | Not separated |

The lower C1 thresholds were meant for posts without a warm-up. Five such posts, started under load on five cores, failed 33 and 50% of the first 18 s with them,
and 20 and 45% without.

One run with seed 5 for 60 s, on 32 cores of which the host withheld 9%. Four posts had a profiler:

| | Before, 120 s | `677b9899` | Target |
| --- | --- | --- | --- |
| Failed reports | 22% | 0.003% | 1% |
| Longest stall | 15 s | 1.5 s | 5 s |
| False takeovers during the load | 31 | 0 | 0 |
| Fast p99 | 21 s | 4.1 s | |

The lab counted 51 false takeovers in that run. All came after the load, and the first one within 2 s of the full collections of a heap dump of four posts.

**The cost** is that a new cluster whose posts share processors is ready 20 s later. **What remains:** the warm-up is what meets the target. A post without one, in a
roster of under 12 posts or after a restart, still stalls shards for 7 to 10 s when a full load meets it on less than a core. Radios need most of a minute for the first picture.
