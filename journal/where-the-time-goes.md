# Where the time goes

`lab run`, `lab simulate-scenario` and `lab merge` write these tables to `time.md`. Repeat them after each large change.

## How each figure is counted

- **The floor** is the sum of the links' delays on each report's path under the best placement: a post owns its home shards, and the
  nearest fast posts have all other roles. It has no batching, loss, sync or computing. A hop takes 300 ms between satellite posts, and
  175 ms to a radio. A takeover's floor is 1.2 s plus the suspicion timeout.
- **Submit to owner** is not visible to a client. It is the difference between the first two rows: a forwarded report, and one at its owner.
- **A post's time** comes from the kernel's `schedstat` of the protocol thread, `/proc/stat`, the bytes of its link, and its metric of
  syncs. Computing, sending and syncing overlap, so only the three rows of the protocol thread add up to 100%.

## `brigade` at `5296f289`

24 posts, 60,000 tracks and 20,000 reports/s, seed 8, 120 s after the warm-up, on one machine with 32 cores. Its host withheld 6% of the
processor time. The protocol thread's rows are from separate samples of the same counters; this run did not record syncs.

| Stage of a report, ms | Floor, p50 / p99 | p50, median post | p99, median post | p99, 90% of posts | p99, worst post |
| --- | --- | --- | --- | --- | --- |
| Submit to saved, at a fast owner | 300 / 300 | 363 | 422 | 657 | 662 |
| Submit to saved, forwarded by a fast post | 600 / 600 | 661 | 766 | 962 | 1475 |
| Submit to saved, at a radio | 175 / 475 | 312 | 872 | 890 | 890 |
| Saved to shown, fast posts | 300 / 300 | 350 | 409 | 425 | 426 |
| Submit to shown, fast posts | 600 / 900 | 732 | 1166 | 1187 | **1191** |
| Saved to shown, radios | 475 / 475 | 815 | 1772 | 1874 | 1874 |
| Submit to shown, radios | 775 / 1075 | 1301 | 2279 | 2391 | **2391** |

| Phase, ms | Count | Half finished | 90% finished | Last |
| --- | --- | --- | --- | --- |
| Start, fast posts: the warm-up's last second with a p99 over 2 s | 16 | 0 | 0 | 0 |
| `kill kestrel`: shards that lost their owner save again | 2 | 2003 | 2020 | 2020 |
| `kill kestrel`: shards that lost their standby save again | 10 | 2199 | 2280 | 2282 |
| Convergence of the restarted post | 1 | 6909 | 6909 | 6909 |

| Posts by their saved-to-shown p99 | Fast, median | Fast, worst | Radio, median | Radio, worst |
| --- | --- | --- | --- | --- |
| Saved to shown p99, ms | 409 | 426 | 1772 | 1874 |
| Slowest 1%: until sent / resent / saved / shown, ms | 12 / 23 / 1039 / 353 | 11 / 19 / 1048 / 416 | 12 / 14 / 707 / 1778 | 11 / 12 / 732 / 1868 |
| Whole process, % of a core | 69 | 77 | 33 | 32 |
| Protocol thread computes, % | 43 | 52 | 16 | 16 |
| It waits for a processor, % | 2 | 2 | 1 | 1 |
| It waits for input or a timer, % | 55 | 46 | 83 | 83 |
| Uplink is busy, % | 26 | 27 | 59 | 59 |
| Downlink is busy, % | 23 | 27 | **94** | **95** |

**Fast posts mostly wait for propagation.** It is 600 of a typical report's 732 ms. Of the rest, 63 ms pass until it is saved and 50 after
that, in batches and syncs. The p99 is 1.3 times its floor. The posts differ by 2%, so no machine forms a tail: the slowest reports are
the forwarded ones, and those that wait for the takeover.

**Radios are last because their downlinks are full.** They compute a sixth of the time. An update takes 340 ms more than the floor from
its saving to a radio's console, and the slowest 1% take 1.4 s more. The p99 is 2.2 times its floor at every radio alike.

## The question for federation and several sensors

`two-brigades` and `multi-sensor` meet their targets in the simulator, where processing takes no time. Do they at their full length and load on real processes?

## The question for 96 machines

One machine with 32 cores cannot run 96 posts that each apply 200,000 updates a second, and the simulator's processing takes no time.
Does the worst of 96 posts stay within 2 s at 200,000 and at 300,000 reports/s? What ends first, the protocol thread or a link, and what
happens beyond that, at 400,000?

## `division` at 200,000 reports/s, before this round's changes

96 posts on separate virtual machines, with 4 cores per satellite post and 2 per radio, which each post shares with its agent and its link emulator.
Seed 1, 80 s after the warm-up, one run per build, with clocks within 76 ms. Both runs failed. "Before" is `38785be3`; "owners send" adds the first version of
[that change](owner-sends-entries.md) and drops the rule below.

| Each cell: median / 90% / worst post | Floor | Before | Owners send |
| --- | --- | --- | --- |
| Submit to saved at a fast owner, p99, s | 0.3 | 0.95 / 1.17 / 2.9 | 0.78 / 1.46 / 1.8 |
| Saved to shown at fast posts, p99, s | 0.3 | 1.06 / 4.5 / 150 | 0.94 / 12.3 / 36 |
| Submit to shown at fast posts, p99, s | 0.9 | 23 / 24 / 150 | 1.94 / 12.4 / 36 |
| Saved to shown at radios, watched tracks, p99, s | 0.475 | 2.1 / 12.3 / 52 | 1.68 / 4.8 / 21 |
| The start's backlog ends, s | | 44 / 52 / 57 | 37 / 55 / 59 |
| Shards that lost their owner save again, s | | 2.17 / 2.47 / 2.47 | 2.27 / 2.67 / 2.67 |
| Violations | | 12,814 | 13 stalls |
| Protocol thread computes; waits for a processor, at the median post, % | | 69; 13 | 52; 11 |
| Uplink; downlink; the log's syncs, at the median post, % | | 80; 71; 15 | 71; 71; 13 |

**The machines were busy.** The median post took 2.0 cores: 0.65 for the track history, 0.59 for the protocol, 0.33 for the collector and 0.18 for fan-out.
Repairs took 2.0 of its 8 Mbit/s, which they give up as the load rises.

**The last posts were those that fell behind in the first load,** when 20,000 tracks a second are new and the code is not yet compiled. They then caught up at only
1.6 times the load. The host withheld 32 to 46% of the processor time of the very last ones. In the first run, two of those took their lag for a narrow link and changed to
71 compacted streams, which cost them more than the logs. They fell behind by a second each second, stalled their shards for up to 106 s, and never converged.

**The cluster could not be bootstrapped with its radios running.** Each blank radio filled its uplink with sessions to 95 posts, and so never sent its answer, for which
`admin bootstrap` waits. The radios were started afterwards. No fix was aimed at this, but it did not recur in the simulator or in the next two runs, which took 39 s.

## `division` at `a75084ef`

The same method with 6 cores per satellite post, seed 31, 60 s after the warm-up, and clocks within 119 ms. One run each. More cores and another
seed mean that the difference from the table above is not the code's alone. Both runs **miss** the 2 s.

| Each cell: median / 90% / worst post | Floor | 200,000 reports/s | 300,000 reports/s |
| --- | --- | --- | --- |
| Saved to shown at fast posts, p99, s | 0.3 | 2.06 / 3.03 / 16.4 | 3.9 / 7.9 / 43.9 |
| Submit to shown at fast posts, p99, s | 0.9 | 3.76 / 4.98 / 17.2 | 7.4 / 10.8 / 44.6 |
| The same, p50 at the median post, s | 0.6 | 0.98 | 1.21 |
| Saved to shown at radios, watched tracks, p99, s | 0.475 | 2.5 / 5.6 / 7.7 | 5.6 / 14.3 / 40 |
| Longest takeover, s | | 2.42 | 3.1 |
| Violations; failed reports | | 0; 0.63% | 32 stalls of up to 13.9 s; 4.7% |
| Protocol thread computes; uplink is busy, at the median post, % | | 76; 78 | 72; 85 |
| Cores at the median post: all; track history; protocol | | 1.9; 0.62; 0.57 | 2.4; 0.72; 0.69 |
| Processor time that the host withheld, median; worst, % | | 10; 43 | 6.5; 32 |

At 200,000 the worst post lost 28% of its processor time to its host, and 11 takeovers had no fault. The median post's p99 is twice that of the run before.
At 300,000 the first load's backlog never ended, and the busiest uplink was at 98%. Some posts' lag grew by a second each second, while they fetched up to
605 times a second and dropped entries that they should have forwarded. Neither cause was traced. All pictures converged in the end.

`division-400k` was not run, since 300,000 had failed and the time on the machines was over. Refusals under congestion have only a unit test.

## `corps-federated` at `a75084ef`

240 posts with their agents and link emulators on 72 machines of 6 cores, for 75 s, with each gateway down for 15 s. The hosts withheld 11% of the processor time
at the median, and 47% at worst. One run, which **failed**: 84 stalls, one slow takeover, two missing results, and ten final pictures.

| | Target | Measured |
| --- | --- | --- |
| Submit to shown at fast posts, p99, best to worst brigade | 1.1 s | 1.8 to 15.3 s, with a p50 of 0.88 to 1.19 s |
| Submit to shown between clusters, p99 | 3 s | 19.5 s, with a p50 of 3.2 s |
| Takeover | 2.1 s | 1.9 to 3.0 s |
| Gateway failover | 5 s | 15.7 s |

The stalls were not traced. The ten final pictures are very probably the checker's error: each restarted gateway lacked 54 to 78 imported tracks, but its agent sees only that
post, and so no track that leaves the exported area during the outage. All ten examples were last seen within 0.06 degrees of the area's edge. In the one cluster that
was compared, the gateway ended with 66,558 tracks, and the other fast posts with 66,558 to 66,563.

## The question for the next run on 96 machines

The logs of those runs showed [three causes](division-overload.md): a track history that restarted all the time, uneven uplinks, and snapshots that never ended.
The simulator has no processor time and cannot hold 96 posts at this load. With those fixed, does `division` reach a steady state at 300,000 reports/s, and what
does a post's processor time consist of in that state? All earlier profiles are of the first load or of an overload. Does 400,000 end in refusals, and do the
brigades of `corps-federated` keep their figures if each post has about three cores and not 1.5? `narrow-links` runs beside them, for the first time on real processes.

## `division` after those fixes

Each satellite post had a virtual machine of 8 cores with its agent and its link emulator, and three radios shared one. Each column is one run of 100 s after a warm-up of 60 s, with seeds 41, 42 and 44.
The first two ran `89cc696d`, with a profiler at every sixth post for 20 s, and their agents began up to 10 s late, which made the first load steeper. The third ran `8af35e9a`. Clocks agreed within 61 ms.
The earlier runs had 6 cores and other hosts, so the difference is not the code's alone. All three **miss** their targets at the worst post.

| Each cell: median / 90% / worst post | Floor | 200,000 reports/s | 300,000 | `division-400k` |
| --- | --- | --- | --- | --- |
| Submit to saved at a fast owner, p99, s | 0.3 | 0.98 / 1.17 / 1.63 | 1.16 / 1.27 / 1.51 | 1.38 / 1.66 / 1.91 |
| The same, forwarded by a fast post | 0.6 | 1.47 / 1.60 / 1.84 | 1.79 / 1.87 / 2.74 | 2.05 / 2.20 / 2.55 |
| Saved to shown at fast posts, p99, s | 0.3 | 0.85 / 1.38 / 17.8 | 1.15 / 8.6 / 69 | 3.9 / 11.0 / 92 |
| Submit to shown at fast posts, p99, s | 0.9 | 1.84 / 2.12 / **18.3** | 2.24 / 9.1 / **70** | 6.4 / 11.7 / **93** |
| The same, p50 at the median post, s | 0.6 | 0.99 | 1.15 | 1.40 |
| Saved to shown at radios, watched tracks, p99, s | 0.475 | 1.63 / 3.6 / 18.5 | 1.85 / 9.4 / 22 | 5.2 / 18 / 63 |
| The start: stated lag at 30 s | | 2.1 / 3.7 / 16 | 6.5 / 12 / 16 | 4.1 / 7.1 / 13 |
| The steady state: stated lag at 100 s, before the kill | | 1.1 / 1.2 / 20 | 1.5 / 2.1 / 62 | 3.9 / 18 / 59 |
| The same at 150 s | | 1.4 / 1.6 / 5.6 | 1.6 / 2.3 / 77 | 4.2 / 16 / 103 |
| Fast posts, of 71, whose lag exceeded 6 s after the warm-up | | 3 | 10 | 50 |
| Longest takeover, s; takeovers without a fault | | 2.27; 2 | 2.15; 0 | 2.94; 19 |
| Violations; failed reports | | 0; 0.04% | 0; 0.53% | 8 stalls of up to 11.8 s; 2.7% |
| Cores at the median post: all; protocol; track history | | 1.54; 0.62; 0.16 | 1.92; 0.69; 0.24 | 2.11; 0.73; |
| Cores and resident MiB at the worst post | | 2.11; 2,174 | 2.64; 2,346 | 2.69; 2,346 |
| The busiest uplink's mean use, % | | 82 | 84 | 98 |
| Processor time that the host withheld, median; worst, % | | 8; 49 | 7; 42 | 8; 53 |

**The typical post mostly waits for propagation and batches.** At 200,000 its p99 is twice the floor, and a slow post no longer delays it: 3.76 s became 1.84, and 7.4 s at 300,000 became 2.24.
Its 1.54 cores are 0.62 for the protocol, 0.26 for the collector, 0.23 for fan-out, 0.16 for the history, 0.11 for HTTP and 0.09 for storage. The history now records without a gap at the
median post. The protocol thread spends 44% on decoding and applying the logs, 14% on received datagrams and 12% on sending, and no method has over 5% of it. The target of 0.6 core is 2.6 times lower.

**The last posts had slower machines.** At 200,000, the hosts of the three late posts withheld 29 to 49% of their time. At 300,000, eight of the ten late ones lost 19 to 42%. One that lost only 7% also had a full
protocol thread: it decoded the load, applied two fifths of it after compaction, and gained 0.15 s per second. Applying runs on that one thread, and gets 15 ms of each iteration of about 30 ms. A machine
with under half of the usual speed therefore cannot drain the first load's backlog. At 300,000 the worst post is **later than before** (45 s, in a run that was 40 s shorter), since its lag grew throughout.
Applying shards in parallel, or a longer slice for a post without roles, was not built.

**At 400,000 the links are full,** and owners refused only 2.4% of the reports. That kept the median post 4 s behind, but not the others, whose fetches add to their downlinks. All eight stalls were in shards of one
owner, whose host withheld half of its time. Placement returned its home shards to it after their takeover, while it was 30 s behind.

## `corps-federated` at `8af35e9a`

240 posts on 80 machines of 8 cores, seed 45, 100 s after the warm-up, with every first gateway down for 20 s. One run, which **failed** with 24 stalls. Every final picture was right.

| Best to worst brigade | Target | Measured |
| --- | --- | --- |
| Submit to shown at fast posts, p99 | 1.1 s | 1.31 to 1.55 s in five brigades, and 2.3 to 6.2 s in five |
| The same at radios | 1.7 s | 1.77 to 14.9 s |
| Takeover | 2 s | 1.87 to 2.17 s |
| Submit to shown between clusters, p50; p99 | 3 s | 2.6 s; 8.1 s |
| Gateway failover | 5 s | 6.6 s |

The two brigades that shared machines which lost 44 to 63% of their processor time had 22 of the stalls. No other brigade's machines lost over 35%, and seven had no violation. Most stalls began in the first 30 s.
The earlier run's 84 stalls also began in the first 20 s, while four fast posts and their agents filled each machine, or within 7 s of the kill.
The federated figures are the worst post's of all brigades. A short run also weighs the failover more: three small simulated clusters that lost their gateways together had a failover of 4.2 s, and a p99 of 5.2 s over 40 s.

## `narrow-links` at `89cc696d`

Its first run on real processes: 24 posts on 6 machines of 8 cores, seed 43, 100 s after the warm-up, with about 11% of the processor time withheld. It had no violation, and the peak uplink of 84.7% meets the 85%.

| Stage, ms | Floor, p50 / p99 | p50, median post | p99, median post | p99, worst post |
| --- | --- | --- | --- | --- |
| Submit to saved, at a fast owner | 288 / 319 | 397 | 1018 | 1145 |
| Submit to saved, forwarded by a fast post | 344 / 886 | 529 | 1230 | 1414 |
| Saved to shown, fast posts | 319 / 321 | 449 | 1124 | 1159 |
| Submit to shown, fast posts | 612 / 1167 | 850 | 1688 | **1715** |
| Submit to shown, radios | 455 / 1010 | 695 | 1544 | 1686 |

That **misses** the 1,700 ms by 15. The tail is one retransmission, since posts of 2,000 kbit/s get no repairs. `division-field` was not run.

## `brigade` after the changes, at `a75084ef`

Seed 73101, 120 s, three runs that alternated with the release on one machine. Its host withheld 8.7, 1.2 and 6.7% of the processor time. The cells are the worst post's,
in the order of the runs. Only these rows of `time.md` were kept.

| ms | Floor | `85042d44` | `a75084ef` |
| --- | --- | --- | --- |
| Submit to saved at a fast owner, p99 | 300 | | 664, 684, 697 |
| The same, forwarded by a fast post | 600 | | 1384, 1459, 1456 |
| Submit to shown at fast posts, p50 | 600 | 721, 722, 721 | 756, 733, 741 |
| The same, p99 | 900 | 1079, 1077, 1075 | 1293, 1138, 1209 |
| Submit to shown at radios, p50 | 775 | 1268, 1270, 1266 | 1310, 1291, 1297 |
| The same, p99 | 1075 | 2109, 2097, 2167 | 1924, 1930, 1889 |
| The last radio's first load ends | | | 51000, 53000, 55000 |

The main number is now 1.3 to 1.4 times its floor at fast posts, and 1.8 times at radios. The fast p99 follows the withheld processor time, whereas the release's does not.

**What stands in the way.** A radio's downlink was still 92% busy in another run, so it has no room for repairs, and the codec gives about 1% of the 12% that they need
([codec tables](codec-tables.md)). Processor time is spread over a flat profile of cache misses ([write path](write-path.md)). At 96 posts, the first
load's backlog and the track history decide the tail.
