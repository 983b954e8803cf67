# What the fixes of 0.5.0 cost in `brigade`

The question was whether the rewritten rules for facts, retries and limits slow an ordinary report. They do not, within the spread of three runs.

`cff2d20a` (0.4.0) and a development commit with most of the fixes (`a1f55d51`) alternated on an idle machine with 32 virtual AMD EPYC cores, each with its own lab.
The load has no alerts, merges or decisions, so it says nothing about those. Runs of 120 s are not comparable with the manual's runs of 300 s.

```sh
./trackpicture lab run scenarios/brigade.toml --out DIR --seed 83001 --duration 120
```

Pairs are satellite; radio. Times are in ms unless stated.

| Run | Commit | Exit code; violations | Submit-to-shown p99 | Maximum | Saved-to-shown p99 | Radio bits/update | Takeover | Unknown; refused fraction | Cores | MiB | Standby replacement | Convergence | Peak satellite uplink |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | cff2d20a | 0; 0 | 1102; 1810 | 7499; 8007 | 419; 1309 | 12.03 | 1897 | 0.001020; 0 | 0.6217 | 487.6 | 2189 | 6231 | 0.6002 |
| 1 | a1f55d51 | 0; 0 | 1097; 1843 | 7475; 7875 | 420; 1331 | 12.03 | 1909 | 0.001041; 0 | 0.6282 | 493.4 | 2302 | 6630 | 0.6514 |
| 2 | cff2d20a | 0; 0 | 1099; 1748 | 2881; 3809 | 413; 1290 | 12.05 | 1923 | 0.001039; 0 | 0.5896 | 473.8 | 2238 | 6555 | 0.3108 |
| 2 | a1f55d51 | 0; 0 | 1098; 1796 | 5775; 6463 | 416; 1314 | 12.05 | 1918 | 0.001008; 0 | 0.6137 | 465.0 | 1933 | 6331 | 0.6626 |
| 3 | cff2d20a | 0; 0 | 1116; 1804 | 15903; 16335 | 418; 1329 | 12.04 | 1920 | 0.001006; 0 | 0.5998 | 477.9 | 2211 | 6550 | 0.5906 |
| 3 | a1f55d51 | 0; 0 | 1113; 1770 | 2895; 3787 | 414; 1281 | 12.05 | 1930 | 0.001006; 0 | 0.5981 | 476.1 | 2233 | 6426 | 0.6252 |

- No run had a false takeover or an excused stall.
- The ranges of the two commits overlap for every figure except the peak satellite uplink: 31 to 60% against 63 to 66%. journal/release-comparison.md has 60 to 64% for 0.4.0 in runs of 300 s.
- Both commits miss the targets for radio submit-to-shown p99 (1700), radio bits (12), cores and memory in every run, and for satellite p99 (1100) in 2 (0.4.0) and 1 (candidate) of 3.
