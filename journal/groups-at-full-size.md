# Correlated faults on real processes

The question for a 32-core machine: do the scenarios of correlated and gray faults meet their targets at full size, and if not, where does the
time go? Each row is one run of 24 posts.

| Scenario | Build, seed, load time | Violations | Figures | Missed |
| --- | --- | --- | --- | --- |
| `double-loss` | `5296f289`, 1, 300 s | 0 | Stall 3.4 s; fast p95 1.52 s, p99 2.39 s; 0.29% failed | p95 (1.5 s) and failures (0.1%) |
| `area-jamming` | `5296f289`, 1, 300 s | 0 | Stall 3.6 s; healthy p95 1.38 s, p99 2.18 s; 0.03% failed | None |
| `chaos` | `df096d4e`, 90319, 170 s | 0 | Saved-to-shown p99 0.67 s at fast posts, 5.96 s at radios | The radios (4 s) |
| `gray-failures` | `df096d4e`, 1, 300 s | 3,679 | Stall 6.5 s; 0.21% failed; fast saved-to-shown p99 1.40 s | Two stalls, and 3,677 missing results |
| `double-loss` | `221baa6c`, 1, 170 s | 0 | Stall 3.9 s; fast p95 1.63 s, p99 2.57 s; 0.22% failed; no false takeover | p95 and failures |
| `radio-brigade` | `221baa6c`, 1, 130 s | 6 | In the partition, p99 1.52 s and 0.006% failed; outside it, p99 3.57 s at fast posts and 20 s at radios | Six stalls of 5.1 to 7.9 s, all [at the return](bug-radio-majority-stalls.md); both p99s outside the partition |

A shorter load has the same faults closer together, so the two runs of `double-loss` cannot be compared directly. The radios' p99, which has no target there,
was 27 s in the first and 48 s in the second, in which one post was in the groups of 86% of the reports. Both came from [new streams](second-backup.md).

The host withheld 4% of the processor time in the last two runs, and 7% during `gray-failures`, whose 18 faults were 17 s apart in place of 45 s. The analysis of `double-loss` ran
for 34 s at low priority beside the warm-up of `area-jamming`.

## Causes

**`double-loss`.** The takeovers are near their floor: 1.3 to 1.6 s to the decision between line-of-sight posts, and 3.3 s to the first result between geostationary
ones. Few reports failed there. Most failed later, at posts without a fault:

- The line-of-sight uplinks were 90 to 95% full before any fault, because those posts were in the groups of 63% of the reports. A pause of 0.4 s at one of them
  led to its removal from all groups. The run had 104 false takeovers.
- After the loss of two relays, the snapshots for the new mirrors took 2.5 to 3.8 Mbit/s each way for over 15 s, in a simulation of the same two losses.
- Each loss also moved the surviving standby, so the run had 941 moves.
- Radios whose relay was lost changed it only after up to 3.5 s.

**`gray-failures`.** All violations came from posts with a twentieth of a core. The missing results are those of such a post, whose protocol thread did not run for 8 s.
One stall, of 6.5 s, probably met a planned move whose vote had been left to that post. The owner now prepares when its delegate does not answer, and then
only removes it. In the other, of 5.1 s, a radio lost one standby by a false takeover and the other 0.7 s later.

Its three `limit-cpu` faults ran again at `3a41a57c`, with seed 1, for their full 30 s and 45 s apart. There was no violation or false takeover. The slowest result took 4.5 s,
the longest stall 2.8 s, and 0.005% of the healthy posts' reports failed. The other 15 faults were not repeated.

## `mass-takeover` and `degraded-links`

The question: do these two, which never ran on this version, meet their targets on real processes? Each ran once with seed 1, with its faults closer together and shorter.

| Scenario | Build, faults, load time | Violations | Figures | Missed |
| --- | --- | --- | --- | --- |
| `mass-takeover` | `aa692d20`, 5 of its 10, 170 s | 0 | Takeover 1.91 s; replacement of a standby 2.28 s; other links at most 1.10 times their rate; no false takeover | None |
| `degraded-links` | Just before `fda72eae`, all 8, 130 s | 0 | Stall 4.85 s; 0.41% of healthy posts' reports failed; fast saved-to-shown p99 0.85 s; no false takeover | None |

The stall has little margin. Its longest three, of 4.5 to 4.8 s, followed the falls of a geostationary link and a loss of 20%. The host withheld 3% of the processor time in the second run.
