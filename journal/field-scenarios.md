# Field scenarios

## The problem

574c381 met its targets on `brigade`: one topology, an even load, and sensors with little noise. Trials with other links and
traffic missed them by a factor of two or more. The lab could not repeat those trials. It had no links or load drawn from a seed, no
faults short of silence, and no check that a shard keeps saving.

## Decisions

**The simulator writes the lab's history.** The alternative was to extend `LagMeter` to submit-to-shown, takeovers and filters. That
would have defined every figure twice. The simulator now shares the sensors, the router, the fault schedule and the checker with `lab
run`. One scenario with 6 posts, 700 reports/s and seven faults gave, on real posts of 574c381 and in the simulator at 73cf754:

| | Real | Simulated |
| --- | --- | --- |
| Submit-to-saved p50, p99, ms | 371, 5,363 | 366, 5,355 |
| Longest stall of a shard, ms | 11,289 | 11,000 |
| Failed at healthy posts | 2.21% | 2.16% |
| Radio wire bits per update | 128.0 | 128.6 |

They differ in processor time. A twentieth of a core stalled three shards of a real post, and the simulator reported no stall for
that fault: its fixed costs omit the JVM, TLS and the consoles. Results with `limit-cpu` need real posts.

**Simulated posts run concurrently.** On one thread, 120 s of `field` took 331 s on a shared machine. A profile put 79% in
`Post.runDueTasks`, so the harness had little to gain. In a scenario, posts now read their inputs at common ticks of 5 ms, and their effects are applied in a
fixed order afterwards, which keeps the result independent of the thread count. With four threads and other JVM options, 80 s took 144 s
on the same, busier machine. The gain of the threads alone was not measured.

**A radio gets at most 200 reports/s in `field`,** as in `brigade`. Pure Zipf shares give each about 400. In the simulator, with the
dissemination of 574c381 (seed 1, no faults):

| Reports/s at a radio | Radio uplink | Radio saved-to-shown p99 |
| --- | --- | --- |
| About 400 | 76% | 14.4 s |
| 200 | 60% | 6.0 s |

The trials from which the targets come gave 3.8 to 4.2 s, so the lower rate is nearer to them and still harder. At division size
pure Zipf shares would exceed a radio's uplink.

**Other choices that the scenarios' description left open.** The second post of a radar track has its own radar, so the stated
accuracy changes from report to report. Short-lived tracks have no label. Each post has four radars, whose scans come in pairs around
5.5 s, so that 9,000 radar reports/s always make 49,500 tracks.

**The checker compares values, not hashes.** A post may round a value with a stated accuracy, and the checker must not depend on the product's
ladder of steps. The history therefore holds each observation, which about doubles its size.

**Liveness is checked per shard.** A rule for single reports would fail on any report that a takeover refuses. In the random
simulator, overlapping faults leave few moments at which the rule's condition holds, so `--liveness` injects one fault per seed.
With random layouts and uniform periods, 40 seeds per fault found 3 failures for flapping and none for a post that reaches only radios.
With half of the seeds on 5 satellite posts and 2 radios, a preference for relays and log-uniform periods, 60 seeds per fault found 16 and 11, and 45 for a delay of 3 s.

## The figures of 574c381

Real posts on one otherwise idle virtual machine with 32 AMD EPYC cores, under the harness of 1ea9ab9:

```sh
trackpicture lab run scenarios/field.toml --seed 21 --post-build DIR --out result
```

Each scenario and seed ran once. Times are in ms, with the propagation floor in parentheses.

| | `field`, seed 21 | seed 22 | seed 23 | `field-no-accuracy`, seed 21 |
| --- | --- | --- | --- | --- |
| Fast submit-to-shown p50 | 1,088 (607) | 1,150 (625) | 994 (593) | 1,087 (607) |
| Fast submit-to-shown p99 | 1,872 (1,162) | 1,852 (1,179) | 1,877 (1,183) | 1,867 (1,162) |
| Its slowest 1%: send, resend, save, show | 13, 45, 1,605, 752 | 13, 43, 1,569, 765 | 12, 31, 1,430, 697 | 12, 42, 1,601, 736 |
| Fast submit-to-shown maximum | 48,511 | 170,111 | 13,679 | 13,615 |
| Radio saved-to-shown p50 | 2,395 (188) | 2,913 (201) | 1,854 (171) | 2,435 (188) |
| Radio saved-to-shown p99 | 10,383 (188) | 10,495 (201) | 9,535 (171) | 9,503 (188) |
| Radio submit-to-shown p99 | 10,991 (1,033) | 11,023 (1,059) | 10,111 (1,040) | 10,103 (1,033) |
| Radio, watched, saved-to-shown p99 | 3,539 | 2,795 | 3,473 | 3,021 |
| Radio wire bits per update; compacted | 15.7; 40% | 15.8; 40% | 15.6; 39% | 15.5; 40% |
| Takeover | 3,097 | 2,992 | 3,035 | 2,983 |
| Standby replacement | 4,222 | 4,063 | 4,153 | 4,120 |
| Refused at fast posts | 1,795 | 178 | 123 | 141 |
| Refused, of all reports | 0.027% | 0.003% | 0.003% | 0.003% |
| Reports that one loss interrupted | 13% | 18% | 10% | 13% |
| Busiest fast uplink: mean, peak | 43%, 64% | 38%, 48% | 32%, 39% | 43%, 63% |
| Cores and MiB per post | 0.39, 430 | 0.32, 416 | 0.33, 405 | 0.37, 407 |
| False takeovers | 0 | 0 | 0 | 0 |
| Violations | 1 | 0 | 0 | 0 |

- The maxima of seeds 21 and 22 each come with one report that was never shown, whose clock ran to the end of the run.
- During seed 21 of `field` the virtual machine waited 724 s for its host's processors, against under 7 s in the other three runs.
- The violation is a `DUPLICATE_UPDATE` during the takeover: two submissions of one observation both got `saved` with the same
  version. Probably the owner's memory of retries took a sensor's duplicate for a retry of its twin.

| Seed 21 | Figures | Violations |
| --- | --- | --- |
| `relay-loss` | Longest radio saved-to-shown 9,511; longest stall of a radio's shard 3,266; takeover 1,971 | None |
| `gray-failures` | Longest stall 26,594; 2.1% failed at healthy posts; saved-to-shown p99 1,039 (323) at fast posts and 35,039 (188) at radios | 75 `SHARD_STALLED`, 1 `SLOW_CONVERGENCE` |
| `radio-brigade` | Submit-to-shown p99 2,221 (1,622) at fast posts and 2,739 (1,973) at radios; in the partition 28% failed, and the p99 of the saved reports was 42,495 | 55 `SHARD_STALLED` |
| `partition-churn` | Convergence 4,700 at satellite posts and 34,773 at radios | None |
| `power-loss` | Convergence 20,746 and 44,762; watched tracks were current 26 s after the relay's | 14 `UNREPORTED_LAG` |

The last two ran at the same time, and the agent of `power-loss` was up to 1.2 s late. Two results are not explained, and their
histories were not kept: a post converged only 78 s after the end of its processor limit, and after the power loss radios stated
a watched lag of 0.7 to 0.8 s while they had lacked an update for over 7 s.

## The redesign on real posts

One run each, with 24 posts and the agent on 16 cores, beside another lab. `journal/figures-before-0.4.0.md` has the rest. Violations are all
`SHARD_STALLED` in the warm-up. The histories were not kept.

| Scenario | Commit; seed | Violations; false takeovers | Submit-to-shown p99: satellite; radio, s | Refused | Cores; MiB |
| --- | --- | --- | --- | --- | --- |
| `brigade` | `574c381`; 22 | 0; 0 | 1.23; 2.26 | 0 | 0.29; 400 |
| `brigade` | `cfe3374`; 21 | 1; 2 | 1.23; 2.22 | 0.05% | 0.44; 442 |
| `brigade` | `dd55f41`; 22 | 0; 0 | 1.23; 2.05 | 0.07% | 0.52; 577 |
| `brigade`, without the direct copy, alone on 32 cores | `b605e2c`; 23 | 0; 0 | 1.60; 3.85 | 0.002% | 0.68; 666 |
| `field` | `cfe3374`; 21 | 89; 283 | 1.40; 30.3 | 4.1% | 0.68; 624 |
| `field` | `dd55f41`; 22 | 106; 156 | 1.48; 28.5 | 3.5% | 0.71; 901 |
| `relay-loss` | `cfe3374`; 21 | 0; 0 | 1.27; 6.15 | 0.03% | 0.47; 438 |

The second `field` run kept its 16 cores 97 to 99% busy for the first minute.

With the *direct copy*, a radio also sends each report straight to its owner. The run at `80d1741` met the satellites' target with it, but
the busiest radio's uplink use rose from 0.23 to 0.51 and the radios' p99 to 2.89 s. The guess that the copy caused this was not confirmed:
a run without it, on another machine, was worse for both classes, so it stays. A later run traced the radios' latency to
the end of their first load; see [radio-downlink.md](radio-downlink.md).
