# The uplinks of line-of-sight posts

## Problem

`field` failed on real posts after [replica groups](replica-groups.md), with 23 to 46 stalls of over 5 s and full uplinks. The earlier
simulations ran at 3% of the load, which fills no link. All figures here are at full scale with seed 91402, and are simulated
(`lab simulate-scenario`, one run each) unless they say otherwise. The bytes were counted by message type in a temporary build.

Placement gives all 168 standby roles and all pool shards to the five line-of-sight posts, whose uplinks carried 5.2 to 6.1 Mbit/s.
Most geostationary uplinks carried 0.3 to 0.9. The floor is the entries themselves: 390 kbit/s for 16 followers, or 1.25 Mbit/s per post.

| Uplink of the 6.8 Mbit/s post, kbit/s | Before | With the first two changes |
| --- | --- | --- |
| Entries for followers | 1,234 | 1,109 |
| Their headers, and notices and commits for followers | 1,136 | 442 |
| Repairs | 974 | 793 |
| Ethernet, IP, UDP, encryption and link headers | 551 | 526 |
| Appends to both standbys (the entries in them) | 330 (82) | 163 (62) |
| Notices to members | 311 | 106 |
| A radio's stream; its copy for the backup | 187; 189 | 188; 190 |
| Forwarded reports and results | 147 | 147 |
| Total, with the rest | 5,172 | 3,754 |

**Wrong guesses.** The owner's second copy costs 1 to 3% of the uplink, and the tagged fields of `Forward` and `Copy` are not visible.
Copies of shards are small. The stalls themselves were not caused by links: a real run showed them all in the first 20 s, in which cold
JVMs used every core. The warm-up before the first roles removed them.

## Changes

| Change | Cause | Gain |
| --- | --- | --- |
| An owner's batch interval follows the median round trip to the followers. Records omit an unchanged epoch, and a commit no longer moves the base of the next entry. | The interval followed the standby's round trip, and was 0 for a pool shard between near posts. Every batch costs each follower about 16 bytes. | The table above; the two were not measured separately. On real posts, the busiest uplink fell from 5.5 to 4.3 Mbit/s. The p50 rose by 4 ms. |
| All mirrors of a post together use only the idle part of its uplink, up to 80%. | After a relay's loss, each new mirror sent about 9 MB at 30% of the link. Two relays were full for over 20 s, and parts of 38 KB starved the logs in the sessions of their backups. | With the next row, in 50 s around that loss: the peak use fell from 99 to 83%, saved-to-shown p99 from 855 to 625 ms, and the restarted post's convergence from 20.6 to 4.0 s. Before any change, the whole run had a p99 of 36 s. |
| Placement counts each role's fixed cost, a relay's mirror and a second standby's notices. Lag disqualifies no post while most posts lag. | In `narrow-links` the model saw room that did not exist. Every post then lagged, so none could receive a role. | Roles move, but the lag still grew by a second each second for 29 s. |
| A forwarder's budget subtracts the same costs. Repairs of logs end once the uplink stays above 80%. | Entries alone never reached half of a 2 Mbit/s link. Every session of a standby counts as a log, and repairs took 450 kbit/s of a full uplink. | `narrow-links`, seed 1, 15 s after a warm-up of 45 s: p99 from 40.3 to 1.85 s, the peak use from 99.8 to 81%, and violations from 62 to 0. |
| A second standby is not far nearer than the first. | Its notices filled narrow links, and the commit waited for the first anyway. | The peak use fell to 76%, and the p99 to 1.82 s. |

One real run of `field` with these changes, the warm-up and [shorter stalls](replica-groups.md#shorter-stalls) had no violation and no false takeover.
Its fast p50 was 757 ms, the p99 1,449 ms and the maximum 3,463 ms. The uplinks peaked at 82%, and fast posts refused 8,298 reports.

## At 72 posts

`BusyShardBenchmark 72 50000 200000 8 1` ran once per build. Its first window follows the first load by 8 s. There, the saved-to-shown p99 was 8.8 s
at `7ffb7120` and 4.3 s at `faf25d15`, and the busiest uplink carried 99 and 87%. At `faf25d15`, the windows after the loss of a forwarder and of the
standby had 1.4 and 2.2 s, and every report was accepted. The first window therefore probably still holds the first load's backlog, but that was not
traced. [The regression](bug-burst-ends-log-following.md) is not shown to be undone: its 150,000 tracks exceeded a heap of 24 GB.

## What failed, and what remains

- `narrow-links` misses its p99 of 1.7 s by 0.12 s. Its floor is 1.14 s once most standbys are geostationary. Repairs towards links
  from 1.6 Mbit/s gave 1.79 s, but 24 false takeovers and a radio p99 of 5.7 s in a run with a shorter warm-up.
- The first load of `narrow-links` lags by up to 13 s, and for 20 s. An owner estimates the standbys' loads from the entries that it receives,
  so about 30% of the first ones are not forwarded.
- `brigade`, `resync-storm` and the three `division` scenarios were not simulated with these changes.
- A mirror now needs longer after a relay's loss, and a second loss in that time restarts the radio's stream.

## Tests

`NearPostsTest` has both cases at a size that fills the same share of the links. Both fail without these changes.
`BatchingPolicyTest` follows the changed parameter.

The changed timing exposed two older races:

- `PlannedMoveTest`: an owner saw the new session of a restarted radio one poll before its new incarnation, and renewed the grant with the dead
  one. It now waits 150 ms before it renews a grant with a radio as the first standby.
- `ResultLimitTest.busyShardRefusesNoReportWhileItsStandbyIsReplaced` allowed no failed report in a shard with a remote owner and a lost first
  standby. A report that is sent 0.8 to 1.2 s before the loss needs 4.5 to 4.9 s there, so three of six seeds failed before these changes too.
  The test now exempts those shards, and still covers the busy one.
