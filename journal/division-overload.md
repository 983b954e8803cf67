# Why `division` fell behind

## Problem

On 96 machines, the worst post's p99 was 17 s at 200,000 reports/s and 45 s at 300,000 ([tables](where-the-time-goes.md)). The posts' metrics, sampled every 10 s, show these causes.

1. **The track history restarted all the time.** Its queue held 200,000 versions and was emptied once a second, so at 200,000 updates a second it overflowed.
   Each restart encoded the whole picture, which took longer than the queue lasted. `history_recording` was 0 in nearly every sample, and three quarters of the thread's
   0.62 core went to first states. The history therefore had more gaps than content.
2. **Uplinks were uneven.** At 300,000, the median post sent 5.3 Mbit/s of entries and the busiest 8.0. An owner kept up to 1.2 times the mean. Its estimate of that mean
   rose by half of a change and fell by an eighth, so the jitter of other owners' arrivals inflated it. Each owner also took all of a first standby's spare rate for itself.
3. **A snapshot never ended on a full link.** A follower that lacked over 1,024 ranges of a shard needed a snapshot, which got only the capacity that the entries left.
   Meanwhile it fetched all of its gaps again every 3 s. Those were the posts whose lag grew by a second each second, with 600 fetches a second, on hosts that withheld nothing.
4. **A slow owner delayed everybody.** With 61% of its processor time withheld, one post had iterations of up to 1.1 s, and sent half of its entries. Each of 72 posts
   owns 1.4% of the reports, so the slowest one sets the p99 of all.

The 11 takeovers without a fault all removed one post, whose host withheld 63% of its processor time. They were the intended reaction.

## Changes

| Change | Its own gain |
| --- | --- |
| The history's queue holds three versions per track, and a large picture delays the next restart | No gap in `TrackArchiveTest`'s case. On real posts 0.62 to 0.16 core, with one further picture's cost every two minutes |
| An owner keeps 1.03 times the mean, and owners share a standby's spare rate | Worst post's p99 in the first load 3.4 to 1.5 s; busiest uplink still 97% |
| Rates rise and fall equally fast, except in a pause | 1.5 to 1.3 s; busiest uplink 97 to 89% |
| Snapshots and entries take turns, and a repeated fetch replaces the earlier ones | `LogReplicationTest` has the case |
| An owner that announces a lack of processor time lets others send all of its entries | No gain in the simulator, whose pauses cost no work; its uplink falls from 60 to 32% |
| After its first refusals, an owner refuses reports once its entries wait 0.6 s, and not 2 s | See below |
| The second standby also sends its commit, so either standby's path suffices | Without repairs (12 posts of 1,500 kbit/s), the median post's p99 fell from 690 to 570 ms, for 1% of the link |
| A relay skips the lookups for a track that already waits as a creation | They took 0.16 of a relay's 0.8 core at 300,000. Not measured by itself |

The figures are from one simulated run each, with 16 fast posts of 2,600 kbit/s, 3 radios and 78,000 reports/s, which gives each session about the rate of `division` at 300,000.
They count from the first post that shows an update. The budget is now 55% of an uplink in place of 60%, because the old estimate had kept that margin by its bias.

**Beyond the links.** With 140,000 reports/s and refusals after 2 s, the queues reached the time at which followers fetch. Duplicates then kept the lag at 10 to 18 s, although a
fifth of the reports was refused. With the shorter limit, 12 posts of 1,500 kbit/s that refused a fifth stayed 3 to 4.5 s behind at the median, and 5 to 11 s at the
post with the fullest downlink. A constant limit of 1 s also refused 2,484 reports in the first load of `narrow-links`, so a burst keeps the 2 s.

**One narrow link among wide ones.** A post of 1,200 kbit/s under 60,000 reports/s changed to streams about 4 s after its link was full. Loading 120,000 new tracks then took it 21 s
behind, and later it stayed 4 to 5 s behind. It kept its roles for 30 s, during which 3% of the reports failed. That is unchanged.

**`narrow-links`.** Repairs of the logs and requests towards posts of 2,000 kbit/s lowered the simulated p99 from 1.91 to 1.84 s, and caused more refusals in the first load, so they were not adopted.
Its near posts are also the relays. Their uplinks then have no room for their own entries, which take 560 ms longer through a geostationary forwarder.

## Not built

- **Storing the logs' entries as the history.** It would remove the encoding, 0.16 core at 200,000 updates a second. But a radio has no logs, a snapshot has no entries, and the history
  promises the time at which this post showed a version, so both paths would be needed.
- **Differences without the codec.** About 10 bytes per update would not fit a brigade's day into the default 8 GiB.
