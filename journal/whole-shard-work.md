# Whole-shard work

## Problem

At `55e3253`, every new standby and every successor of a handoff received all tracks of the shard, although its replica already held nearly all of them.
Epoch starts, snapshots and recoveries also visited every track in one step of the protocol thread: 50 to 300 ms for 85,000 tracks, against a limit of 50.

## What a new standby receives

| Option | Verdict |
| --- | --- |
| Ask for its watermark, then send the difference | Not built. It adds a round trip to every takeover. |
| Send the tracks that changed in the last seconds | Not built. At the brigade's rate that is half of them, each in full. |
| Name a position, and wait for acceptance before the installation | Not built. The installation would wait for the answer even when the vote is faster. |
| Name a position, continue at once, and repeat all with chunks after a rejection | Chosen. A rejection arrives about when the vote ends. |

The receiver copies its log's decoder, applies the entries up to the position, saved or not, and adds its replica's tombstones. The log's own digest omits tombstones,
sources and decision times, so a reference has one over every byte. Each post collects tombstones by itself, so those near the end of their retention travel in the reference.
`reference-not-verified.patch` removes the checks, and fails 28 of the simulator's first 40 seeds.

There is one cost. A proposed standby that is not current gets its copy a round trip later than before. If the proposer is lost within that time too, it cannot continue alone.

## Long steps

| Option | Verdict |
| --- | --- |
| Slice each loop | Only for work that changes the protocol's state: expiry, resubmission, and showing an installed shard. Each needs its own cursor, and a sort has none. |
| Compute on an immutable copy in the background, in order | Chosen. One `TaskQueue` serves transfers, stored snapshots, merges and followers' snapshots, and replaces `BatchQueue`. |
| Run small shards inline | Not built. The simulator's shards are small, so it would never test the other path. |

An owner that keeps its log now stores only the new epoch's number. A follower's codec restart stays on the protocol thread, because commits depend on its result. It now
permutes the dictionary's arrays, which took it from 27 to 46 ms to at most 27 ms in the simulator, and 40 ms the first time.

## Measurements

Five real posts with the links of `smoke`, one shard of 85,000 tracks and 1,000 reports/s. One run of each build, side by side on an overloaded machine. Steps are
processor time of the protocol thread, from temporary instrumentation. The reference and the background were not measured separately.

| | `55e3253` | `4c0b459` |
| --- | --- | --- |
| Longest pause between saves when the owner is killed | 2.18 s | 1.98 s |
| The same when it returns empty and takes the shard back | 5.02 s | 1.31 s |
| Longest step of each other fast post in the takeover | 106, 84, 64 ms | 76, 67, 41 ms |
| The same in the return | 74, 44, 28 ms | 25, 23, 23 ms |
| Longest step of the returning post, in a new JVM | 122 ms | 149 ms |
| Longest step of the first load, in new JVMs | 110 ms | 76 ms |

All 36 references of the second run were accepted.

## Not solved

The limit of 50 ms is still exceeded in a process's first load and first takeover. The second epoch start was two to three times as fast, so the cause is probably code
that is not yet compiled; that was not profiled. In the simulator, the replica's audit of this shard took up to 52 ms, and storing its changes after a forced recovery 33 ms.

A later run of three real posts on overloaded cores had steps of 180 to 190 ms of processor time during their start, before any load (K39). A limit on new tracks ended that
run before the takeover. No fix was tried.
