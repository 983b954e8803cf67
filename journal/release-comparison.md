# 0.4.0 against 0.3.0

The builds alternated on one machine with 32 virtual AMD EPYC cores, each with its own lab and checker. These are all the runs, in their order.
[The manual](../docs/performance.md) has the ranges.

## `brigade`

0.3.0 is `85042d44`, and 0.4.0 is `0715f2b6`. Each run has 60 s of warm-up and the full 300 s. None had a violation, a false takeover or a refusal, and 0.05% of the results were `unknown`.

| Seed | Build | Submit-to-shown p99: satellite; radio, ms | Maximum, s | Takeover, ms | Convergence, s | Peak satellite uplink | Cores | MiB | Stolen time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 83001 | 0.3.0 | 1,074; 1,992 | 4.1 | 1,993 | 6.4 | 26% | 0.49 | 487 | 2.4% |
| 83001 | 0.4.0 | 1,107; 1,698 | 3.9 | 1,959 | 6.7 | 60% | 0.55 | 468 | 6.1% |
| 83002 | 0.3.0 | 1,077; 1,974 | 11.2 | 2,004 | 5.8 | 26% | 0.52 | 503 | 4.8% |
| 83002 | 0.4.0 | 1,083; 1,664 | 10.8 | 1,883 | 6.3 | 63% | 0.51 | 463 | 0.1% |
| 83003 | 0.3.0 | 1,068; 1,970 | 4.2 | 1,970 | 5.7 | 26% | 0.55 | 491 | 0 |
| 83003 | 0.4.0 | 1,080; 1,706 | 5.8 | 1,891 | 6.2 | 64% | 0.50 | 485 | 0 |

- The floors of the two p99s are 900 and 1,075 ms. 0.4.0 misses each target in one run, by 7 and 6 ms, and needs twice the processor time and 1.5 times the memory of the targets.
- Its peak uplink is more than twice that of 0.3.0. At `aa692d20`, a run of 120 s had 33%. The cause was not traced.
- A run of 0.4.0 took 55 to 75 s longer, and 44 to 57% more processor time in all, which includes the posts' warm-up before the load.
- These p99s are not comparable with those of runs of 120 s, in which the same kill affects 2.5 times the share of the reports.
