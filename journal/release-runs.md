# The scenarios at the end of 0.4.0

**The question.** Does the finished build meet each scenario's targets on new seeds, at full size and on real processes? The simulator's processing takes no time, so it cannot tell.

Each row is one run on 32 cores at `b3491fec`, after 60 s of warm-up. The later changes of the product concern only merges and federated alerts. A run that is shorter than its scenario has the same
faults closer together, which raises its p99s. **Bold** marks a missed target. [The comparison with 0.3.0](release-comparison.md) has `brigade` and `field`.

| Scenario | Seed; length; stolen time | Result |
| --- | --- | --- |
| `double-loss` | 91001; 150 s; 4.5% | No violation. Stall 3.4 s. Fast p95 **1.52 s**, p99 2.45 s; 0.05% failed. Radio p99 20.3 s, and 2.8 s for watched tracks; it was 45 s with one backup. |
| `chaos` | 91002; 170 s; 2.5% | **One stall of 26 s,** [probably the checker's error](bug-stall-check-false-alarm.md). Saved-to-shown p99 0.59 s at fast posts, and **25.9 s** at radios. An earlier build had 6.0 s with another seed; the cause was not traced. |
| `bearer-loss` | 91003; 210 s; 7.2% | Failover **4.1 s**; no other post changed its bearer. With every satellite jammed for 30 s, 39% of the reports failed, **three shards stalled for 47 s,** and radios were up to 65 s behind. |
| `radio-brigade` | 91004; 150 s; 5.7% | p99 **5.5 s** at fast posts and **11.6 s** at radios. In the partition, 0.01% failed, with a p99 of **2.5 s**. **Two stalls of 7.7 s** at its end. |
| `multi-sensor` | 91005; 300 s; 7.5% | No violation. 0.046% backward steps; 0.86 times the error of one sensor; no aircraft with two symbols; 1.066 symbols per object, 0.04% mixed. |
| `area-jamming` | 91006; 150 s; 8.3% | No violation. Healthy fast posts had a p95 of **1.63 s** and a p99 of 2.39 s, and 0.07% of their reports failed. The longest stall, which the checker did not count as a violation, was 28 s, and the p99 within partitions 71 s. |
| `cold-start` | 91007; all 120 s, without a warm-up; 5.1% | No violation or false takeover. Stall 1.3 s; under 0.001% failed. The radios' first load gave them a p99 of 47 s, and 2.2 s for watched tracks. |
| `field-no-accuracy` | 91008; 120 s; 5.9% | No violation. Radio saved-to-shown p99 **4.5 s**, and 0.92 s for watched tracks. |
| `brigade-radar` | 91009; 120 s; 2.0% | No violation. Radio saved-to-shown p99 5.7 s, and 1.6 s for watched tracks. |
| `relay-loss` | 91010; 150 s; 7.5% | No violation. The longest saved-to-shown was **5.5 s**; an earlier build had 4.8 s. |

## Runs on earlier builds

| Scenario | Where it is recorded |
| --- | --- |
| `mass-takeover`, `degraded-links` | [Groups at full size](groups-at-full-size.md) |
| `resync-storm` | [The second backup](second-backup.md) |
| `gray-failures` | [Groups at full size](groups-at-full-size.md). Only its three processor faults were repeated, at `3a41a57c`: no violation, and a stall of 2.8 s. |
| `two-brigades` | [Federation](federation.md) |
| `division`, `division-400k`, `corps-federated`, `narrow-links` | [Where the time goes](where-the-time-goes.md) |
