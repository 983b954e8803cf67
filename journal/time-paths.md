# Where the time goes at fast posts around a fault

All figures are simulated. Unless a row says otherwise, five posts have 10 Mbit/s, a one-way delay d of 0.6 s between any two, and 300 reports/s.
The links are idle and processing takes no time, so all of the time is waiting: for propagation, for a timeout, or for a needless round trip.
A lag counts from the first post that shows an update. "Before" is `112a7c4d`.

## Totals

| Fault | Least time, and how it is counted | Before | After |
| --- | --- | --- | --- |
| A path is cut: longest lag | 0.6 s: one more hop through a third post | 3.7 to 6.6 s | 1.3 s |
| An owner is cut from both standbys: longest lag | The same | 4.4 to 6.3 s | 1.3 to 1.4 s |
| Two posts hear nothing for 0.9 s: longest lag | 2.1 s: the outage, an acknowledgement and the retransmission | 2.9 to 5.4 s | 2.2 to 2.6 s |
| One member is lost: stall | 2.4 s: d, a timeout of 0.6 s and one phase. The last standby's loss needs two phases: 3.3 s. | 3.3 s | 3.3 s |
| Two members are lost at once, or one of a pair: stall | 3.9 s: overdue after 0.9 s, a copy, one phase, and the first entry | 4.0 s | 4.0 s |
| The second member is lost 0.7 s after the first: stall from then | The same | 5.7 s | 4.0 to 4.8 s |

What remains of a cut's lag is the search for the third post: an owner's entries are missed after 0.55 s, and requested in 1.2 s, but they left 0.6 s before they were saved.

## A cut between two standbys, before

| Time, s | Event |
| --- | --- |
| 0.3 | The last datagram arrives. |
| 0.6 | The first standby subscribes at a substitute, which delivers from 1.8 s. |
| 2.1 | The grant removes the first standby, which misses one acceptance and so the decision. It drops its substitute, because a probe has arrived over a detour. |
| 3.3 | The detour delivers for 0.6 s, and is then given up, because the next datagrams are a round trip away. |
| 4.0 | The removed post learns the grant, and subscribes at the new first standby, over the cut path. |
| 7.0 | The detour is stable. The updates of 2.7 s are shown. |

The last post was always an end of the cut. [The bug's entry](bug-cut-path-delays-picture.md) has the changes.

## A second loss during the first vote, before

| Time, s | Event |
| --- | --- |
| 0 | The second standby is lost. |
| 0.7 | The first standby is lost. |
| 0.9 | The owner starts the prepare phase, and at 1.2 s it proposes itself and the first standby. |
| 1.9 | The first standby has timed out, but the proposal counts as final. |
| 2.1 | The accept requests leave. The grant of 3.3 s names a dead post and saves nothing. |
| 3.3 | A copy and a second prepare phase, and from 4.5 s a second accept phase |
| 6.4 | The first entry is saved. |

[The bug's entry](bug-second-loss-during-vote.md) has the change, and what remains.

## The slowest update of `brigade`

One run at the full load, seed 1, with 25 s of warm-up and the kill at 28 s. The history samples a quarter of the tracks.

| Result of the report | Reports | Longest time until a post shows it, or a later position of its track |
| --- | --- | --- |
| `saved` | 205,122 | 2.4 s |
| `superseded` | 3,104 | 2.2 s |
| None, because it was submitted to the post that was killed | 874 | 11.7 s |

The longest submit-to-shown time at fast posts was 11.7 s, and the longest saved-to-shown time 1.1 s. All 13 reports above 3.5 s reached Kestrel in the last 60 ms
before its kill, and never left it. The sensors of `brigade` retry nothing, and the figure counts a lost report until its track's next one is shown. The maximum is thus
the report period of the slowest track among those few, which is why it varies between 4 and 16 s. No update was late, and no post can shorten that time. The figure is unchanged.

## `double-loss` on new seeds

Simulated at a fifth of the load, with 25 s of warm-up and all four double losses compressed into 100 s. The new build is `0a78fc3d`, which also has other changes than these.

| Seed | Build | Violations | Stall after the later kill | Failed attempts of healthy posts | Fast submit-to-shown p95; p99 | Fast saved-to-shown maximum |
| --- | --- | --- | --- | --- | --- | --- |
| 56101 | 0.4.0 | 0 | 2.88 s | 0.073% | 1.30; 2.01 s | 2.92 s |
| 56101 | New | 0 | 2.90 s | 0.008% | 1.31; 2.01 s | 2.00 s |
| 56102 | 0.4.0 | 0 | 3.09 s | 0.030% | 1.27; 1.90 s | 1.64 s |
| 56102 | New | 0 | 2.76 s | 0.027% | 1.29; 1.93 s | 2.11 s |
| 56103 | 0.4.0 | 2 | 6.99 s | 0.060% | 1.30; 2.17 s | 2.68 s |
| 56103 | New | 0 | 3.40 s | 0.015% | 1.28; 2.08 s | 2.02 s |

The percentiles are unchanged. The maxima of just over 2 s were not traced. One double loss at the full load (seed 7, with the first changes) had a stall of 3.2 s, a p95 of 1.37 s, a p99 of 2.16 s,
and a saved-to-shown maximum of 1.67 s.

## Cost

`112a7c4d` without and with the changes of cut paths, [equal logs](equal-logs.md) and the withdrawn proposal. Simulated once each, with seed 2, a quarter of the load, and 75 s after 25 s of warm-up.

| Scenario | Fast submit-to-shown p50 | Its p99 | Radio submit-to-shown p99 | Radio saved-to-shown p99 | Wire bits per update at a fast post | Longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| `brigade` | 701, 700 ms | 1,070, 1,074 ms | 1,804, 1,691 ms | 1,210, 1,085 ms | 390, 392 | 1,865, 1,855 ms |
| `field` | 702, 701 ms | 1,321, 1,319 ms | 1,323, 1,333 ms | 715, 750 ms | 588, 600 | 2,045, 2,160 ms |
