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

## Full size

Question for a machine with 32 cores: does `cold-start` still collapse, which posts refuse and why, and does code without uncommon traps repay its cost?
