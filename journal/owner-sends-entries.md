# Owners send the entries, and standbys only notices

## Problem

The first standby sent its shards' entries to every follower. A commit waits for the standbys, so placement wants them near, and the few
near posts then sent nearly all entries of the cluster. In a real `double-loss`, their uplinks were 90 to 95% full before any fault, while the
geostationary uplinks carried under a tenth. In `narrow-links` the roles went to geostationary posts instead, which costs 490 ms per report.
First and second standbys also had separate placement rules, and only the first were balanced: one post was in the groups of 67% of the reports.

A geostationary owner reaches a geostationary follower in 550 ms, and through a near standby in 610 ms. The direct path is therefore free.

## Design

- The owner sends each entry to the followers through the existing path of forwarders. A radio owner's first standby does so when the entry arrives.
  A subscription carries commits, and serves fetches. This removed the sending of unsaved entries by subscription, and the epoch that a member omits.
- Entries that exceed the owner's budget go to the first standby, which needs no further copy, and then to other posts. The preference for near
  forwarders was removed, since the first standby is the near one.
- Both standbys have one rating. A survivor keeps its role after a loss; before, an incomplete group often replaced it too.
- The owner sees its own backlog, so it can refuse routine reports once its entries have waited 2 s for most followers.

## Results

Simulated, one run each. `narrow-links` has seed 1, and 12 to 30 s after a warm-up of 28 to 40 s. Each row adds to the one before it.

| `narrow-links` | Groups with two near standbys, of 84 | Submit-to-shown p50 / p99, ms | Peak uplink |
| --- | --- | --- | --- |
| Before | 29 | 1117 / 1797 | 75% |
| Owners send, with the old placement | | 1193 / 2275 | 99% |
| One rating for both standbys | 84 | 1026 / 2017 | 81% |
| Batches and messages every 100 ms on a narrow link; a budget of 60% in place of 50% | 84 | 867 / 1790 | 83% |
| The first standby takes the excess; a shorter wait before a fetch | 84 | 870 / 1971 | 82% |
| Placement also counts the entries that an owner sends (removed; seed 2 gave 831 / 1716) | 51 | 983 / 2063 | 82% |

The version that landed gave 862 / 1778 ms and 81%, and with seed 2, 819 / 1790 ms and 83%. That **misses** the p99 of 1.7 s: near posts' uplinks at their
limit have too few repairs, so losses cost retransmissions. `brigade` at a quarter of its load is unchanged, at 697 / 1023 ms.

| `field` at a quarter of its load, seed 7 | Saved-to-shown p99, ms | Submit-to-shown p99 after a restart; after a near post's loss | Largest share of one post | Role moves |
| --- | --- | --- | --- | --- |
| Before | 585 | 1834; 1538 | 67% | 130 |
| The first two changes | 415 | 1587; 1378 | 57% | 121 |

Neither run moved a role without a fault. 96 of the 121 moves follow the loss of a post that was in 48 groups: each removes it, and then adds another.
Five near posts hold about 2.6 roles of each shard, so each must be in half of the groups. A third is possible only with geostationary standbys.

## What failed

- **A limit of 64 KB on the queue to a follower.** A first load exceeded it, and every follower fetched the dropped entries from one standby.
  Entries now wait outside the link's queue for up to 4 s, where a change to streams can also discard them.
- **Relying on fetches alone.** A fetch costs a wait and a round trip. A first standby whose path to the owner was cut fell 2.7 s behind, and a
  restart took over 2 s. A source now sends all entries for 3 s after a snapshot, and to a follower that had no source or does not hear the owner.
- **Counting those entries as duplicates.** The wait before a fetch grew to five round trips, and a later cut path delayed updates by 3.6 s.
  Only fetched entries count now, the wait falls faster, and it is shortest while a sender has just become silent.
- **Forwarders for all of a busy owner's excess.** The owner's further copy filled its uplink, and the loss of a forwarder gave a p99 of 3 s.
- **Letting any shard displace a lighter one from a near post.** Roles went back and forth for 44 s as the rates were refined. Only the shards
  of distant owners and of radios do so now.
- **A replaced first standby that waits for its successor.** If the successor does not hear it, it falls 2.5 s behind, which failed
  `LogReplicationLoadTest`. A wait of only 1.5 round trips gave 2.1 s. At `05893d6d`, the test passed when `LogSources.selectSources` gave a former publisher a
  substitute at once, until its successor's first claim. That rule is now in the product.
