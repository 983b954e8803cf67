# A radio keeps its stream through a partition

## Problem

A partition can leave a radio with some fast posts, but without its relay and both backups. `area-jamming` and `chaos` do that often. The radio took a relay on its side, and
seeded a new dictionary there. Almost nothing changes in a minority, so that codec learned nothing. After the partition it needed 33 bits per state, against 26 for a codec that had
only waited. The radio had also given up both mirrors, just before the next fault.

## Options

| Option | Outcome |
| --- | --- |
| Keep the silent relay | The radio would miss the updates of groups that save on its side, and would have no path for its reports. |
| Subscribe to all shards at both relays | A track that only the new one has sent would never get its drop from the old one, and the old one's last frames could revive a track. Both need new messages. |
| Close the stream, and resume it at a backup afterwards | After 20 s the backup cannot verify the radio's previews, so each shard with a new epoch is seeded anyway. |
| Move only the shards whose owner and standby are reachable | Chosen. Each shard has one source at any time, so no message changes. |

The radio returns as soon as it hears the old relay, or a backup continues that stream. It gives the stream up once it has had a quorum for 1.5 s. A radio without a quorum also
replaces no backup.

The view needs up to 3.5 s to show a partition. No shard moves in that time, unless the picture is so small that its offers take less.

## Result

Simulated at the field load with 7 fast posts, seed 1. The radio is cut off with one geostationary post for 30 s.

| After the partition | Before | After | A radio that was cut off alone |
| --- | --- | --- | --- |
| Convergence | 21 s | 12 s | 11 s |
| Saved-to-shown p50; watched p99 | 1.78; 1.79 s | 0.94; 1.07 s | 0.92; 1.01 s |
| Seconds' worth of updates over 4 s, once converged | 1.0 | 1.1 | 1.4 |

I had expected the p99 to gain. It does not, because the lab exempts a post until it has converged.

## Costs

- During the partition, the radio lacks the last updates of stopped shards that its side has. It marks their age, as any cut-off post does.
- A large picture whose relay is lost without any mirror starts its new stream up to 1.7 s later.
- Radios that are cut off without a fast post still exchange all shards. With retention, `StreamTest.cutOffRadiosGoQuietOnceTheyAgree` failed.

`RetainedStreamTest` has the cases.
