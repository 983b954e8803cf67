# The slowest 1% at a radio

## Problem

A radio's submit-to-shown p99 was 1.9 s under `brigade` and 5.8 s under `field`, against targets of 1.7 and 2.7 s. [Earlier work](radio-previews.md) had
left the second figure unexplained.

## Method

A p99 is a budget: in a run of 300 s, 3 s' worth of updates may be late. Each figure below that is called *late* is in that unit, so it does not depend on
the length of the run. `StreamLagBenchmark` prints it for its fault. `experiments/radio-trace.patch` makes real and simulated posts log, each second, the
bits of each part of the stream and the bytes of each message at a radio, and makes the lab print a histogram for each second and kind of track.

The questions for the full-size runs were which seconds and which updates form the slowest 1%, and what a radio receives in those seconds.

## `field`: one fault and a link with 8% to spare

`aa692d20`, seed 7, 100 s, 6% stolen time: a p99 of 5.2 s. Nearly all late updates were those of the 12 s after the loss of a line-of-sight post with 47 roles: 5.7 and 6.9 s
at its two radios, and 1.5 to 3.2 s at the others. On two radios the first load lasted until second 64, which added 1.2 and 1.4 s.

| A radio's downlink, kB/s | Steady | Lost in the 6 s after the fault, kB: the post was its relay | It was not |
| --- | --- | --- | --- |
| The picture at long sweeps | 23.5 to 24 | | |
| Results of its reports; requests for its shards; notices | 1.35; 0.7; 0.45 | | |
| Headers; requests of another radio's relay, at one radio | 2.3; 1.0 | | |
| Spare | **2** | | |
| No relay; a backup that lacked processor time; the idle link during the takeover | | 18; 20; 0 | 0; 0; 12 |
| Decisions, announcements, retries, and the copy to a new standby | | 23 | 21 |
| Sparse frames of overtaking tracks; new epochs; mispredicted times | | 11; 7; 5 | 9; 9; 6 |

So an outage of 0.7 s left a backlog of over 3 s of the link. A sweep then makes *every* update wait, until the spare 8% have drained it.

## `brigade`: a class of reports that nobody had looked at

The reports of a radio's home tracks reach another relay as late as forwarded ones do, because they pass through the radio's standby. They were swept as home
tracks, every 560 ms. They are 5% of the updates, and were a quarter of those over 1.7 s.

## Changes

| Change, by itself, in `StreamLagBenchmark` with seed 1 | Before | After |
| --- | --- | --- |
| Radios' shards are swept as distant ones: the brigade's steady p99; its share over 1.7 s | 1.71 s; 1.12% | 1.65 s; 0.49% |
| A flag for a track that follows its shard's new epoch, in place of an exception: saved over 2 s | 2.53 s | 2.49 s |
| A load that falls slowly, so that a takeover's pause does not end the sweeps | 5 bits of change set per state for 1 to 2 s | No gain with a pause, which has no such second |
| Waiting creations precede the sweep: the first load of `field` is below 2.7 s from second | 51 | 48 |
| Narrow filters wait 200 instead of 100 ms; with 250 ms, wire bits | 14.13 | 13.93 |

These were not measured by themselves. The unwatched updates that a takeover has delayed no longer overtake the sweep. A radio's request for another radio's shard passes
both relays. Results are coded relative to the session's earlier ones, which saves about 2 of their 9 bytes.

### Deferral

| The relay pauses under `field`, seed 7. Cells: saved over 2 s; submitted over 2.7 s; longest | 1 s | 1.5 s | 2.2 s | 3 s |
| --- | --- | --- | --- | --- |
| A plain sweep | 0.5; 0.2; 3.0 s | 1.8; 1.1; 4.7 s | 3.3; 2.5; 5.5 s | 5.2; 4.3; 7.2 s |
| From an age of 1.5 s, changes beyond 1.2 s are deferred | 0.5; 0.3; 5.9 s | 1.2; 1.0; 8.6 s | 2.3; 2.1; 9.7 s | 3.1; 2.9; 11.2 s |
| From 2.2 s, beyond 1.4 s | 0.6; 0.3; 4.5 s | 1.1; 0.7; 8.0 s | 2.2; 1.9; 9.1 s | 3.2; 2.8; 10.9 s |
| From 2.8 s, beyond 1.4 s | 0.5; 0.2; 3.0 s | 1.1; 0.7; 7.8 s | 2.3; 1.9; 8.6 s | 2.8; 2.4; 11.0 s |

The product starts at 2.5 s. My first choice of 1.5 s made a short backlog worse: 0.43 against 0.15 s in a simulated cluster. A backup learns from the mirror when the link was last idle.

Deferral is the rule of Moore and Hodgson: what is already late goes last. It is a trade-off. After a long outage, a third to a half fewer updates miss the 2 s, but those wait for their track's
next report or for spare capacity, and `lag_ms` states that. It therefore never applies to watched tracks, nor to a link that has not been idle for 10 s, where it would
starve tracks. If the late updates exceed the budget anyway, as in a run of 100 s, the p99 can be higher than without it. `MAX_DEFERRAL_MILLIS = 0` turns it off.
The frame's header tells the codec the oldest change that it can hold, so a skipped track is no surprise.

## Full size

One run each, seed 7, with the traces and with the other changes of that day. The fault's share of these short runs is three to four times that of the scenario.

| | Radio p99; saved-to-shown p99; longest | Late at the worst radio | Stolen time |
| --- | --- | --- | --- |
| `field`, 100 s, `aa692d20` | 5.24; 4.78; 8.7 s | 5.5 s over 2.7 s; 6.9 s over 2 s | 6% |
| `field`, 100 s, all changes | **2.76; 2.30**; 11.3 s | 1.1 s; 1.4 s | 11% |
| `brigade`, 70 s, before restoring a third member stopped delaying the picture | **1.90**; 1.34; 16.1 s, with **12.21** bits | 1.9 s over 1.7 s | 0.3% |

Under `field`, the late updates are now those of the 4 s after a relay's loss, and the first load ends within the warm-up. Watched tracks have 0.78 s.

**What stands in the way under `brigade`.** Between the faults, 0.05 to 0.9% of the updates are over 1.7 s, depending on a radio's double losses. The kill made 0.9 to 1.4 s late, and
the return of its roles 0.1 to 0.3 s. A forwarded report needs 0.69 s to the relay, up to 0.28 s for the sweep, 0.22 s for the hop, and then 0.43 to 0.46 s for either its release or a
retransmission. That is 1.65 s. Only repairs would remove the last part, and they need 12% of a link that has 5% to spare.

With the other traffic of `field`, the benchmark gives `field-no-accuracy` a saved-to-shown p99 of **3.7 s** over 70 s, and 0.8 s for watched tracks. The end of its first load decides that: the
p99 falls to 2.8 s by second 110. Over the whole 300 s of seed 11, it gives 2.5 and 1.0 s, and for `brigade-radar` 5.3 and 1.5 s. The benchmark's fault loses no relay, and neither scenario was run at full size.

## A rise of the delay halved a radio's spare capacity

`LagLimitTest.busyRadioLosesDatagrams` failed with 2.27 s on one of nine seeds. After the link's delay had risen, its measured delay varied between 108 and 138 ms, because an interval with only full
datagrams includes their 38 ms of transmission. That did not count as constant, so the rate fell to 176 kbit/s and the repairs stopped. The tolerance now includes that time.

## What failed, or was not built

- **A second copy of each retransmission,** against double losses. Always: 1.76 against 1.73 s and 0.18 bits more, because it lengthens the sweeps. Only from idle capacity: 1.71 s for 0.05 bits.
- **Sweeps of 620 and 280 ms** save 0.06 bits, and put 0.3% more updates over 1.7 s. With 620 and 310 ms they save 0.11 bits, and the p99 is 1.73 s.
- **Holding watched tracks by age after a fault** lowered the longest lag after a pause of 1.5 s from 3.39 to 3.11 s at best, and made a third more updates late.
- **A longer deadline for watched tracks under a backlog:** 3.64 against 3.70 s under `field-no-accuracy`.
- **A better estimate of each track's period.** Report times take 4.4 bits per state, against an entropy of about 3.5. Four variants gained at most 0.03 bits.
- **True ages for a resumed stream,** by calculation: the updates of the outage are late in any order.
- **Wrong guess:** I first blamed the radios' votes, which filled the link in a simulated cluster of 10 posts. Among 24 posts radios do not vote.
