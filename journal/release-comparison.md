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

## `field`

0.4.0 is `fb4507ea`. Each run has 60 s of warm-up and `--duration 90`, which compresses the two kills and restarts to 18 s apart. The full 300 s were not run.

| Seed | Build | Violations; false takeovers | Refused at fast posts | Fast p50; p99; maximum, ms | Radio p99; saved-to-shown; watched, ms | Radio maximum, s | Takeover, ms | Cores | MiB | Stolen time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 84001 | 0.3.0 | 44; 4 | 30,163 | 718; 1,600; 5,927 | 11,711; 11,439; 3,619 | 17.2 | 1,873 | 0.87 | 681 | 1.8% |
| 84001 | 0.4.0 | 0; 0 | 0 | 738; 1,428; 4,359 | 2,761; 2,127; 961 | 10.8 | 1,668 | 0.91 | 606 | 3.2% |
| 84002 | 0.3.0 | 6; 10 | 52,037 | 700; 1,433; 5,099 | 9,279; 9,047; 1,003 | 14.5 | 1,769 | 0.93 | 713 | 3.9% |
| 84002 | 0.4.0 | 0; 0 | 0 | 718; 1,404; 4,895 | 3,429; 3,057; 948 | 11.9 | 1,775 | 0.97 | 623 | 0.4% |
| 84003 | 0.3.0 | 0; 6 | 11,707 | 691; 1,410; 4,619 | 6,815; 6,735; 778 | 10.7 | 1,820 | 0.87 | 628 | 0 |
| 84003 | 0.4.0 | 0; 0 | 0 | 701; 1,350; 3,705 | 2,397; 1,906; 854 | 9.2 | 1,650 | 0.79 | 580 | 0.1% |

- 0.4.0 misses the radios' targets of 2.7 s and 2 s in two runs, and meets every other target. The radios' p99 is 2.8 to 5.6 s in the 30 s after the loss of the post with
  the most roles, against 1.4 to 1.6 s after the first loss. It is 3.0 to 7.3 s in the 30 s after the first restart, which overlap the second loss.
- The violations of 0.3.0 are stalls and missing results. Those whose times were recorded are in the first 11 s of the load, so its radios may still have had a backlog after the warm-up.
