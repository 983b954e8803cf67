# Figures before 0.4.0

This is the performance page of 0.3.0, so "this version" and "current" mean 0.3.0. [Performance](../docs/performance.md) has
the figures of the newest version.

All machines are AMD EPYC virtual machines with JDK 17 and shared hosts. [lab.md](../docs/lab.md#figures) defines the figures. Each
describes the worst post, at full scale and length unless it says otherwise.

## Scenarios on one machine

Each run has 24 posts, 60,000 tracks, 20,000 reports/s and about 300 consoles. The posts and the load share the stated cores.
A range covers three runs, and **bold** marks a missed target.

```sh
sudo ./trackpicture lab run scenarios/NAME.toml --out DIR --seed SEED [--post-build RELEASE_DIRECTORY]
```

| Figure | `brigade`, 0.2.0 | `brigade` |
| --- | --- | --- |
| Commit; seed; cores | `0de4f40`; 90317; 32 | `8fbbb50`; 90317; 32 |
| Violations; false takeovers | 0; 0 | 0; 0 |
| Satellite submit-to-shown p99 / maximum, s | 1.07-1.08 / 3.6-11.5 | 1.07-1.08 / 3.2-4.9 |
| Satellite saved-to-shown p99, s | 0.41-0.42 | 0.41-0.42 |
| Radio submit-to-shown p99 / maximum, s | 2.00-2.06 / 4.5-12.4 | 2.01-**2.19** / 4.1-5.6 |
| Radio saved-to-shown p99, s | 1.44-**1.52** | 1.46-**1.63** |
| Radio wire bits per update | 11.9-12.0 | 11.9-12.0 |
| Takeover, s | 1.94-2.00 | 2.00 |
| Convergence of a restarted post, s | 5.3-5.6 | 5.5-5.8 |
| Reports refused; unknown | 0; 0.1% | 0; 0.1% |
| CPU, cores; resident memory, MiB | **0.43-0.49; 424-451** | **0.50-0.55; 449-483** |

| Figure | `field`, 0.2.0 | `field` |
| --- | --- | --- |
| Commit; seed; cores | `0de4f40`; 90318; 32 | `a327cc5`; 90318; 32 |
| Violations; false takeovers | 0-**28**; 0-**4** | 0; **4-8** |
| Satellite saved-to-shown p99, s | 0.65-0.97 | 0.90-0.94 |
| Radio saved-to-shown p99, s; for watched tracks | 1.99-**2.96**; 0.85-0.90 | **3.45-5.56**; 0.86-0.96 |
| Radio wire bits per update | 14.2-14.8 | 15.5-15.7 |
| Takeover, s | 1.71-2.34 | 1.76-1.81 |
| CPU, cores; resident memory, MiB | 0.66-0.74; 595-668 | 0.72-0.86; 645-693 |

| Figure | `chaos`, 0.2.0 | `chaos` |
| --- | --- | --- |
| Commit; seed; cores | `0de4f40`; 90319; 32 | `604217a`; 90319; 32 |
| Stalls that are violations; the longest, s | 0-**2**; 5.5 | 0-**3**; 6.2 |
| Late results; understated lags | 0; 0 | **7,258-12,422**; 0-**1** |
| Satellite; radio saved-to-shown p99, s | 0.65-0.66; 6.1-11.1 | 0.67-0.88; 7.0-15.7 |
| Slowest convergence of a radio, s | 8.4-9.1 | 11.5-15.8 |
| CPU, cores; resident memory, MiB | 0.51-0.53; 476-526 | 0.61-0.67; 578-666 |

- The builds ran alternately with `--duration 120` (170 for `chaos`), each with its own checker. No `brigade` run waited over 60 s in all for its host's
  processors. The whole lab used 8% more processor time than with 0.2.0.
- The checker of 0.2.0 allows a result 10 s instead of 5 s, exempts posts with limited processor time, and tolerates a lag that is 5 s
  too low, so those counts are not comparable. The causes of this version's violations in `chaos` were not traced. In two of its runs
  the lab's load fell behind, and one stated lag was 5.4 s too low.
- Both builds ran the `field` file of 0.2.0, which limits each radio to 200 reports/s. Without that limit, a radio's p99 was 4.0 to 11.1 s
  at `c85d550`. All false takeovers were in the first 9 s, and the violations are from a run that waited 836 s for its host's processors.
  The higher lag probably comes from the rounding that never moves a track back, which costs about one bit per update.
- On 16 cores of a busy host, `field` and `chaos` lacked processor time throughout, and shards stalled for minutes.
- A maximum is long when a failed report is not sent again, and waits for its track's next one or for the end of the run.
- `relay-loss`, `degraded-links`, `gray-failures`, `radio-brigade`, `brigade-radar` and `power-loss` miss their targets in the runs
  that `journal/` records.
- `resync-storm`, the scenario with an outage of 10 minutes, has no figure for this version.

[journal/field-scenarios.md](field-scenarios.md) has the other runs, and those of 0.1.0 on the field scenarios.

## Separate machines

Each post has its own virtual machine, TLS, and a user-space link emulator with the scenario's rate, delay and loss. Sensors and
consoles are [lab agents](../docs/lab.md#on-several-machines), here on two other machines. The machines' speeds differ by up to a factor of
2, and their clocks by up to 30 ms. Each column is one run at `04366e2`. Parentheses give the median post, and **bold** marks a missed target.

| Figure | `brigade`, cold | `field`, machine faults |
| --- | --- | --- |
| Seed; cores per machine | 49; 1 | 50; 2 |
| Violations; false takeovers | 0; 0 | **1**; 0 |
| Satellite submit-to-shown p99, s | **4.09** (1.82) | 1.42 (1.40) |
| Satellite submit-to-shown maximum, s | 308 | **70** |
| Satellite saved-to-shown p99, s | **3.09** (0.95) | 0.94 (0.65) |
| Radio saved-to-shown p99, s | **17** (14) | 1.67 (1.45) |
| Takeover; standby replacement, s | **2.102**; 2.90 | **3.10; 4.56** |
| Reports refused; unknown | 0.04%; 0.06% | **1.9%**; 0.02% |
| CPU, cores | **0.48** (0.29) | 0.65 (0.23) |
| Resident memory, MiB | **497** (391) | 734 (503) |

- *Cold* has a warm-up of 2 s, so the figures include compilation. The emulator and the virtual network share the post's core.
- The machine faults replace `field`'s own: a power loss with a restart after 25 s, a destroyed machine that is replaced after 59 s,
  and a 20/4 partition of 35 s, whose minority refuses reports. Destroying the machine took up to 3.1 s, which can lengthen the measured
  takeover. The slowest convergence took 7.3 s, and 18.8 s at a radio.
- The violation is the stale final picture of one slow console at the destroyed machine. The lab's throttled consoles have no
  silence timeout, so it probably never reconnected; that is not confirmed.
- The agents submitted reports up to 1.1 s and 2.6 s late, which counts against the posts.

## Division

96 posts on separate machines, with 4 cores per satellite post and 2 per radio; 600,000 tracks, 200,000 reports/s and 3,000
consoles. Each post's agent shares its machine, and a 32nd of the tracks is checked (a 64th at 400,000 reports/s). Each column is one
run at `04366e2`, with clocks within 78 ms. In the first, a profiler ran for 33 s on 24 posts. **No run meets the latency and CPU targets at every post.**

| Figure | `division` | `division` | `division-field` | `division-400k` | Target |
| --- | --- | --- | --- | --- | --- |
| Seed | 41 | 42 | 44 | 47 | |
| Violations; false takeovers | 0; 0 | **1**; 4 | 0; 0 | 0; 0 | 0 |
| Satellite submit-to-shown p99, s | **2.44** (1.38) | **7.03** (1.35) | **2.94** (1.50) | **139** (2.32) | 2 |
| Satellite submit-to-shown maximum, s | 7.7 | 11.9 | 6.1 | 186 | |
| Radio saved-to-shown p99, watched tracks, s | **2.38** (1.42) | **2.03** (1.43) | **2.18** (1.52) | **8.90** (2.23) | 2 |
| Late satellite posts, of 72; radios, of 24 | 2; 1 | 1; 1 | 3; 1 | 72; 20 | |
| Takeover, s | 2.21 | 2.03 | 2.11 | **3.42** | 3 |
| Reports refused or unknown | 0.01% | 0.01% | 0.02% | 0.01% | |
| Use of the busiest uplink | 76% | 75% | 76% | 98% | |
| CPU of a satellite post, cores | **1.05** (0.72) | **1.08** (0.71) | **1.37** (0.90) | **2.01** (1.05) | 1; 2 at 400,000 |
| Its resident memory, MiB | 2,190 (2,024) | 2,232 (2,016) | 2,947 (2,716) | 2,535 (2,063) | |

- At 200,000 reports/s, the protocol thread needs 0.41 to 0.44 core at the median post. In the first and third runs, the slowest post
  fell behind while its host withheld over half of its processor time.
- The violation is a radio's shard that saved nothing for 6.0 s while it returned to its owner, after a false takeover in the warm-up.
- At 400,000 reports/s, at least a tenth of the uplinks are full and the median downlink carries 8.4 Mbit/s, so a post that falls
  behind can stay behind for minutes. The median post passes 2 s between the two rates; no rate between them was measured.
- A radio cannot carry 600,000 tracks. Its unwatched tracks are minutes behind, and it says so.

**`corps` has no current run on real machines.** In [the last one](scale.md#corps), most radios never started. The fix has
run only in the simulator.

## Other benchmarks

`lab simulate-scale` measures link rates against the size of the cluster, `lab simulate-lag` lag against offered load, and the test
class `LinkBenchmark` the link layer. They have no current figures. The Kafka comparison and the console, API and feed figures below
were measured with version 0.1.0.

## Comparison with Apache Kafka

```sh
sudo kafka-benchmark/run scenarios/peer.toml --out out/peak --seed SEED --warmup 60
```

Both systems get the same 20,000 reports/s, rounded alike, on four satellite links and one radio link. The radio is cut off for
30 s, and later the first post is killed. Kafka 4.4 has three brokers, a compacted topic, zstd, `acks=all`, BBR, and failure
timeouts tuned down to a 6 s session; `kafka.properties` in the module has every setting. Latency is submit to shown, and
includes the failover. Ranges cover seeds 11 to 13 at `4f9d932`, each on its own 8-core machine.

| Figure | Kafka | trackpicture | Ratio |
| --- | --- | --- | --- |
| Radio, wire bits per update | 220-230 | 12.1 | 18-19 |
| Satellite, wire bits per update | 136-137 | 93-96 | 1.4-1.5 |
| Satellite p50, s | 8.1-8.6 | 0.71 | 12 |
| Satellite p99, s | 21-31 | 1.10-1.14 | 19-27 |
| Radio p50 / p99, s | not carried | 1.3 / 3.6-3.9 | |
| Failover, s | 11.1-20.1 | 2.0-2.1 | 5.3-9.5 |
| Radio catch-up, s | not carried | 9.8-10.0 | |

Kafka's radio reader receives 840 to 880 of the 20,000 records a second, and never catches up. Before the kill, its satellite
p99 was 13.8 to 15.6 s. Its 20 s failover also lost the active controller. At a low load Kafka uses fewer satellite bits, because
trackpicture's figure includes heartbeats and replication; `journal/kafka-peer.md` has the method.

## Codec

Bits are deterministic; [codec.md](../docs/codec.md#benchmark) explains the benchmark. Synthetic figures use seed 1, at full
scale for `standard` and with `--scale 0.2` for `fine`.

```
./trackpicture benchmark-codec air.csv.gz land.csv.gz sea.csv.gz
./trackpicture benchmark-codec --precision standard [--case field,division]
```

Bits per update with every update sent, in 1 s frames, without first states. The recordings are 2 minutes of ADS-B
from TU Delft, 45 minutes of Helsinki trams (HSL) and 6 hours of AIS (Danish Maritime Authority). They start from an
untrained model, but the predictors' constants were tuned on them. The synthetic load is measured after 60 s.

| Domain | Recorded, `standard` | Synthetic, `standard` | Recorded, `fine` | Synthetic, `fine` |
| --- | --- | --- | --- | --- |
| air | 11.74 | 11.86 | 24.9 | 29.3 |
| land | 10.27 | 10.19 | 19.1 | 23.2 |
| sea | 9.86 | 10.07 | 20.1 | 23.3 |

Frame payload, with new tracks and without packet headers or the restarts of a log's models. Times are thread CPU per state at
`standard`, over one or two runs on a fully loaded 32-core machine. The field load was measured with the rounding of 0.2.0. With
`--scale 0.1`, this version needs 1.05 more bits per update for its relay, and 1.12 more for its shard logs.

| Stream | Bits, `standard` | Bits, `fine` | Encode, µs | Decode, µs |
| --- | --- | --- | --- | --- |
| Brigade load: relay, 1 s sweeps (19% compacted), per saved update | 9.72 | 21.8 | 2.3-3.0 | 2.1-2.8 |
| The same, first 20 s of a stream | 10.96 | 23.8 | | |
| Catch-up after 10 minutes, per known track | 45.4 | 63.5 | | |
| Snapshot, per track with id and label | 74.4 | 92.4 | | |
| Shard logs, 50 ms frames | 18.8 | 38.5 | 1.2 | 1.1 |
| Division load: shard logs | 17.8 | | 1.1 | 0.9 |
| Field load: relay, 1 s sweeps (23% compacted) | 10.50 | | 3.0-3.7 | 2.7-3.3 |
| Field load: snapshot, per track | 101.4 | | | |
| Field load: shard logs | 22.7 | | 2.0-2.1 | 1.7-1.8 |

The field relay's bits per saved update go to these parts. The entropy of the sensors' noise is a lower bound for each.

| | Position | Course | Speed | Altitude | Time | New tracks | Change set | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Coded | 4.06 | 2.18 | 1.76 | 0.25 | 0.97 | 0.65 | 0.43 | 0.20 |
| Entropy of the noise | 3.40 | 1.48 | 1.47 | 0.14 | | | | |

## Console

One unfiltered console on `./trackpicture demo --tracks 60000` (about 19,400 updates/s), in headless Chromium 156 at
1600 x 900, on a quiet 32-core machine. It has no GPU, so WebGL ran in software (SwiftShader). Ranges cover three runs at
`06c7edd`. Without input, the console draws at most 10 frames/s.

```
cd console && npm ci && npx tsx test/benchmark.ts 'CONSOLE_URL'
```

| View | Decode, ms per second (worker) | Scene p50, ms (worker) | Draw calls p50, ms (page) | Frame interval p50 / p99, ms | Drawn frames/s |
| --- | --- | --- | --- | --- | --- |
| 60,000 symbols, still | 15-24 | 4.8-10.3 | 0.3-0.4 | 17-18 / 48-158 | 8-9 |
| 60,000 symbols, panning | 16-22 | 5.0-6.0 | 0.7-1.1 | 19-26 / 50-57 | 16-21 |
| 480 symbols, panning | 19-21 | 4.3-4.9 | 1.1-1.4 | 17-18 / 32-39 | 28-34 |

## HTTP API

Three posts on loopback without TLS, on 12 cores of a quiet machine. Ranges cover three runs at `06c7edd`.

`./trackpicture lab benchmark-api --dir DIR --tracks N` times the first post. A read runs from connecting to the end of
the response or to `synced`; each run gives the median of 7.

| Read | Bytes per track | 600 tracks | 60,000 tracks | 600,000 tracks |
| --- | --- | --- | --- | --- |
| `GET /v1/tracks`, NDJSON | 250 | 6-7 ms | 33-60 ms | 250-286 ms |
| `GET /v1/tracks`, GeoJSON | 358 | 4-6 ms | 39-48 ms | 298-334 ms |
| Stream, NDJSON | 287 | 4-5 ms | 35-49 ms | 252-275 ms |
| Stream, server-sent events | 294 | 3-5 ms | 31-35 ms | 251-262 ms |
| Stream, WebSocket | 81 | 3-4 ms | 16-28 ms | 120-149 ms |

Input is 20,000 reports/s at one post, in batches of 400. Every report was saved or superseded. Cells give the median and
maximum time to a batch's results, and the whole post's CPU. The last two cells for 600,000 tracks are one run at `b2b88a3`, on a
shared machine.

| Input | 60,000 tracks | 600,000 tracks |
| --- | --- | --- |
| NDJSON | 32-34 / 84 ms, 0.27-0.32 core | 32-33 / 229 ms, 0.26-0.31 core |
| JSON array | 31-32 / 56 ms, 0.21-0.24 core | 32 / 131 ms, 0.18-0.27 core |
| CSV | 31-33 / 62 ms, 0.24-0.29 core | 34-35 / 126 ms, 0.29-0.40 core |
| NDJSON while 300 consoles connect at once, 30 of them unfiltered | 34-36 / 84 ms, 1.8 cores | 213 / 1,129 ms, 3.1 cores |
| Time until all 300 are synced | 2.5-3.1 s for 1.0 GB | 9.6 s for 10.4 GB |

## Feeds

`mvn verify -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=FeedBenchmark -Dfailsafe.failIfNoSpecifiedTests=false`
sends 200,000 reports of 20,000 tracks through each path into one of three posts on loopback. Ranges cover three runs at
`06c7edd`, on 8 cores of a quiet machine. The CoT file is one run at `b2b88a3`, on a shared machine.

| File, as fast as possible | CSV | NDJSON | CoT | SBS | AIS |
| --- | --- | --- | --- | --- | --- |
| Reports saved per second, with the start of `feed` | 43,000-52,200 | 59,500-64,400 | 37,600 | 49,100-58,300 | 54,700-66,800 |

Live, at 20,000 reports/s for 10 s, every report was saved and the last result came at 10.1 s. What arrives at a full UDP receive
buffer is counted as `buffer_overflow`.

| Cores of the whole post | TLS | TCP | UDP |
| --- | --- | --- | --- |
| CoT | 0.60-0.74 | 0.74-0.80 | 0.57-0.64 |
| SBS | | 0.32-0.39 | 0.40-0.45 |
| AIS | | 0.32-0.36 | 0.38-0.44 |

## Simulator

The bugs behind the failing seeds have since been fixed. No build has run 100,000 seeds.

| `./trackpicture lab simulate` | Commit | Simulated hours | Failing seeds |
| --- | --- | --- | --- |
| Seeds 1 to 10,000 | `57f96df` | 204 | 8902 |
| Seeds 24,001 to 29,000 | `6629047` | 101 | 24695 |
| `--liveness`, seeds 8,001 to 9,000 | `6629047` | 11 | 8686 |

`lab/planted-bugs/check` last ran in full at `753256e`. With `SEED_COUNT=500`, it found the eleven planted bugs of that commit: ten by seeds,
and `no-incarnation-vector` by a scripted execution.
