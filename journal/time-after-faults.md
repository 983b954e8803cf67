# Where the time goes after a fault

The method is that of [the first tables](where-the-time-goes.md). The files `time-*.md` beside this one account for the bits and messages of each cause.

## At `112a7c4d`, before the work on these scenarios

24 real posts at full load on one machine of 32 cores, seed 7, one run each, with the fault schedule compressed into the stated time. Compilers and simulations at a lower priority shared the
machine. The protocol threads therefore waited for a processor for 8 to 27% of the time, and these figures are upper bounds.

| | `relay-loss`, 150 s | `double-loss`, 150 s | `radio-brigade`, 200 s | `bearer-loss`, 210 s |
| --- | --- | --- | --- | --- |
| Radios' saved to shown: floor, s | 0.48 | 0.15 | 0.89 | 0.16 |
| The same: p50 at the median radio | 0.91 | 1.12 | 1.36 | 0.84 |
| The same: p99 at the median; the worst radio | 2.6; **3.8** | 10.3; **22.8** | 4.5; **9.7** | 46.9; **50.7** |
| Watched tracks: p99 at the worst radio | 3.8 | 7.1 | 4.9 | 38.7 |
| Seconds in which the worst radio's p99 was over 2 s | 24 | 112 | 15 | 129 |
| Fast posts' saved to shown: floor; p99 at the median; the worst post | 0.30; 0.59; 0.96 | 0.32; 1.19; 2.45 | 0.55; 1.36; 1.39 | 0.31; 0.78; 3.97 |
| Longest stall, s; violations | 2.5; 0 | 4.2; 0 | **6.0**; 2 | **48.3**; 11 |
| The median radio's protocol thread computes; waits for a processor; waits for input, % | 14; 16; 70 | 14; 12; 74 | 11; 8; 82 | 14; 13; 73 |
| Its log waits for a sync, % | 7 | 11 | 6 | 6 |
| Its uplink; its downlink is busy, % | 59; 94 | 56; 86 | 52; 56 | 64; 89 |
| Processor time that the host withheld, % | 1 | 16 | 1 | 0 |

In `relay-loss`, half of the shards that lost a member saved again after 1.7 to 2.4 s, and the last after 3.0 s. In `double-loss` it was 1.6 to 3.5 s, and 5.5 s.

**The radios are last because they wait for their downlinks.** They compute a seventh of the time. A typical update takes about a second, but a fault adds traffic to a link that was nearly full, and the backlog
then drains through the remaining tenth. In `radio-brigade` the links are half idle, and the tail is the time in which shards wait for votes and copies.

## `double-loss` at `b66ee4b9`, beside the release

24 real posts on a machine of 32 cores that ran nothing else, 150 s, alternating, with the seeds 56101, 56102 and 56103 in that order. This build has the first changes for radios, but not
the later ones. The host withheld 24% of the processor time in the release's first run, and at most 1% in the others.

| | `cff2d20a` | `b66ee4b9` | Target; floor |
| --- | --- | --- | --- |
| Saved to shown at the median radio, p50, s | 2.14, 0.62, 0.69 | 0.80, 0.68, 0.75 | ; 0.16 to 0.20 |
| The same, p99 | 19.5, 3.7, 3.0 | 2.9, 4.1, 17.3 | |
| The worst radio's p99 | 20.6, 20.9, 19.6 | **24.3, 21.5, 19.0** | 4 |
| Its seconds with a p99 over 2 s | 126, 63, 88 | 91, 37, 64 | |
| Watched tracks, p99 | 4.9, 6.4, 5.7 | **8.6, 7.4, 6.1** | 2 |
| Submit to shown at the worst fast post, p99 | 4.2, 2.1, 2.3 | 2.4, 2.0, 2.5 | 3; 1.2 |
| Longest stall since a loss, s | 9.3, 3.3, 3.7 | **7.3**, 3.3, 3.9 | 5 |
| Violations | 1,455, 0, 0 | **2**, 0, 0 | 0 |
| The worst radio's protocol thread computes, % | 15, 13, 13 | 14, 14, 13 | |
| Its downlink is busy, % | 89, 90, 91 | 90, 90, 90 | |

**The worst radio has not gained, and its watched tracks were later in all three runs.** The simulations of 10 posts that guided the changes gave 2.4 to 4.1 s, and one of 24 posts 6.0 s, so they omit the case that sets the figure.
The longest delay was 27 to 34 s in every run, which is the time of a new stream. These runs' logs were not kept, and the kind of the two violations was not recorded.

## `double-loss`, traced

The same seeds on the same kind of machine, with a trace of every change of relay, backup and mirror. The posts that a seed kills depend on the roles, so they differ between builds. The simulator at full size, with seed 56101,
had a p99 of 4.0 s and no new stream. It did show a transfer that took over 70 s.

| Seeds 56101, 56102, 56103 | `e5f7b870` | [A former relay keeps a mirror](bug-radio-loses-every-mirror.md) | Also a distant second backup, faster transfers and a near candidate |
| --- | --- | --- | --- |
| New streams after a fault | 1, 1, 1 | At least 6, 0, 1 | 0, 0, 0 |
| The worst radio's saved-to-shown p99, s | 16.4, 16.9, 23.6 | 22.3, 3.5, 15.8 | **4.5, 6.5, 5.3** |
| Its maximum | 23.6, 26.0, 32.0 | 38.5, 5.7, 21.4 | 7.1, 11.5, 9.6 |
| Watched tracks, p99 | 5.2, 4.7, 6.2 | 6.8, 1.8, 5.4 | **2.5, 2.1, 2.5** |
| Submit to shown at the worst fast post, p99 | 2.2, 2.0, 2.3 | 2.3, 1.9, 2.3 | 2.2, 2.1, 2.3 |
| Longest stall since a loss | 4.9, 3.5, 3.4 | **5.4**, 3.5, 4.7 | 3.8, 3.3, 4.9 |
| Violations | 0, 0, 0 | **2**, 0, 0 | 0, 0, 0 |

The release was not run beside these. The two violations were [stalls of radios' shards](bug-radio-chooses-distant-candidate.md). The earlier 7.3 s did not recur, so it is not known to have had that cause.

**The targets of 4 and 2 s are still missed.** The duration of 150 s doubles the faults' share of the p99. In the last column, the worst radio had just fallen back to its geostationary backup, and had changes over 4 s old for 3 to 10 s
of the run. [That case](time-relay.md#what-stands-in-the-way) lacks the spare capacity to drain two gaps.

**New seeds show that a new stream has become rarer, but still occurs.** These are the same changes at `fc8f821b`.

| | 56201 | 56202 | 56203 |
| --- | --- | --- | --- |
| Radios with a new stream after a fault | 0 | 1 | 0 |
| The worst radio's saved-to-shown p99; maximum, s | **5.1**; 7.8 | **23.0**; 33.9 | 2.8; 4.2 |
| Watched tracks, p99 | **2.3** | **7.5** | 1.7 |
| Submit to shown at the worst fast post, p99 | 2.4 | 2.0 | 1.7 |
| Longest stall since a loss; violations | 3.3; 0 | 2.9; 0 | 1.9; 0 |

[The bug's entry](bug-radio-loses-every-mirror.md#still-open) has the history of that radio.
