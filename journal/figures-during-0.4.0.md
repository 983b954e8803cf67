# Figures of development builds of 0.4.0

These are from before previews, the cheaper codec and the packed facts. [The manual](../docs/performance.md) has the current ones.

## The brigade

24 posts carry 60,000 tracks, 20,000 reports/s and 324 consoles, while the post that owns 8,000 tracks is killed and restarted.
The posts and the load share 32 cores. The builds ran alternately, three times each, and each with its own lab and checker.
Ranges cover the worst post of each run, and **bold** marks a missed target.

```sh
sudo ./trackpicture lab run scenarios/brigade.toml --out DIR --seed 91601 --duration 120
```

| Figure | 0.3.0 (`85042d44`) | 0.4.0 (`c21561a0`) | Target |
| --- | --- | --- | --- |
| Violations; false takeovers | 0; 0 | 0; 0 | 0 |
| Satellite submit-to-shown p99, s | 1.08 | **1.14-1.17** | 1.1 |
| Its maximum, s | 3.2-13.0 | 3.1-6.8 | |
| Satellite saved-to-shown p99, s | 0.41-0.42 | 0.42-0.43 | 0.45 |
| Radio submit-to-shown p99, s | **2.02-2.09** | **2.47-3.01** | 1.7 |
| Its maximum, s | 4.0-13.5 | 4.3-8.6 | |
| Radio saved-to-shown p99, s | 1.48-**1.53** | **1.94-2.50** | 1.5 |
| Radio wire bits per update | 11.96-**12.03** | **12.39-12.45** | 12 |
| Updates compacted at a radio | 14% | 14-15% | 30% |
| Satellite wire bits per update | 106-134 | 128-132 | |
| Mean uplink use: satellite; radio | 23-24%; 50-53% | 26-28%; 59-60% | |
| Takeover, s | 1.91-**2.01** | 1.97-**2.01** | 2 |
| Longest stall of a shard, s | 1.89-2.22 | 1.95-1.97 | |
| Convergence of the restarted post, s | 5.4-6.3 | 6.4-8.0 | |
| Reports refused; unknown | 0; 0.1% | 0; 0.1% | |
| CPU, cores | **0.56-0.63** | **0.67-0.76** | 0.25 |
| Resident memory, MiB | **447-550** | **661-684** | 320 |

- Each run measures 120 s of the scenario's 300 s, after 60 s of warm-up. The 0.4.0 run with the highest radio latencies waited
  at least ten times as long for its host's processors as the other two.
- **This version is slower and larger than 0.3.0.** It stores each update on three disks, keeps facts per track, and records a history.
  [The journal](post-jvm.md#the-regression-of-040) has the profile.
- The [warm-up](cold-start.md) alone takes an idle post to between 390 and 530 MiB.

## The field load

This is **one run** of `scenarios/field.toml` with seed 91402 and `--duration 120`, on a development build that had the warm-up and this
version's batching, but not its last changes. The three runs of 0.3.0 were on another day.

| Figure | 0.3.0 (`85042d44`) | 0.4.0 | Target |
| --- | --- | --- | --- |
| Violations | 0-**5** | 0 | 0 |
| Longest stall of a shard, s | 3.3-**6.8** | 3.9 | 5 |
| False takeovers | **2-8** | 0 | 0 |
| Satellite submit-to-shown p99, s | 1.39-1.48 | 1.45 | 1.5 |
| Its maximum, s | 4.7-**6.0** | 3.5 | 5 |
| Radio submit-to-shown p99, s | **9.8-10.6** | **8.3** | 2.7 |
| Radio saved-to-shown p99 of watched tracks, s | 0.89-0.95 | **1.30** | 1.2 |
| Mean satellite uplink use | 67-74% | 63% | |
| Takeover, s | 1.72-1.80 | 1.64 | 2.5 |
| Reports refused; unknown | 0.05-0.93%; 0-0.27% | 0.23%; 0.02% | |
| CPU, cores | 0.70-0.81 | 0.91 | |
| Resident memory, MiB | 672-688 | 918 | |

**`cold-start` fails,** because this load needs more than half a core. In three runs of 60 s, 53 to 59% of the reports failed, and shards
stalled for 55 to 63 s.

## Single measurements

These ran during development, on real posts that shared a busy machine.

| Subject | Method | Result |
| --- | --- | --- |
| [ASTERIX](asterix.md) | 20,000 CAT062 reports/s over UDP, with three posts and the sender on three cores; three windows of 15 s | The feed's threads used 0.15 to 0.16 core. All 1,200,000 records arrived, and 24,016 attempts were refused as `overloaded`. |
| `fanout` | Three posts and the lab on four cores; one run | Saved-to-shown p99 44 ms, with 0.74 core |
| [`busy-owner`](write-path.md#real-posts) | At 130,000 reports/s on 32 cores; one run | The owner's protocol thread used 0.62 core, which implies about **160,000** owned reports/s against a target of 350,000. |
| [A starved post](bug-processor-overload.md) | One of four posts has a twentieth of a core for 30 s; three runs | Its slowest result took 4.7 to **6.0 s**. |
| [Bearer failover](bug-slow-bearer-failover.md) | `bearer-loss`; one run | Reports were saved after 2.0 to **3.3 s**; two of eight pictures took up to **7.6 s** |
| [Federation](federation.md#measurements) | `two-brigades` cut to 48 s around its gateway's loss, on a quiet machine; three runs | Failover in 3.6 to 4.3 s; federated p50 2.3 to 2.5 s and p99 **5.3 to 5.8 s**. Simulated for 380 s at a quarter of the load, the p99 is 2.6 s. |
| [Local layer](local-layer.md) | Four of nine posts are partitioned for 30 s, and one gets 800 reports/s; one run | The other satellite post and the radios showed unsaved positions within 0.6 s, but the first only 2 to 4.4 s after the cut. |

