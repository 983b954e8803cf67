# Scale: 600,000 tracks and 96 posts

This entry has what was tried; the
sections before [the roofline](#the-roofline-of-a-fast-post) describe the earlier streams. Every row is one run on separate virtual machines (AMD
EPYC, 2.6 GHz), whose speeds differ by up to a factor of 2. Kestrel is killed in each. Most rows change several things at
once, so they do not show what each change gains by itself.

## 24 posts with 2 cores, 600,000 tracks

| Run | Reports/s | Satellite saved-to-shown p99 | `unknown` | False takeovers |
| --- | --- | --- | --- | --- |
| Start | 60,000 | 56 s | 25% | 132 |
| Encoding budget per poll; fast model on fast links; mixed collectors | 50,000 | 22 s | 5.6% | 21 |
| Designated standbys; Shenandoah everywhere | 50,000 | 7.4 s | 3.6% | 9 |

What the first profile showed: an overloaded stream sends dense frames, dense frames chose the full model, and that made the
post slower still. Fifteen subscribers catching up could also take 270 ms of one poll.

Collectors, side by side on 4 posts each in the second run:

| Collector | Collector threads, cores | Longest pause | Whole post, cores |
| --- | --- | --- | --- |
| G1 | 0.37-0.62 | 323 ms | 1.04-1.50 |
| G1, huge pages | 0.38-0.64 | 268 ms | 1.01-1.39 |
| G1, huge pages, no tenuring | 0.34-0.66 | 241 ms | 0.94-1.56 |
| Shenandoah, 3 GiB, huge pages | not separated | 8 ms | 0.89-1.20 |

Each update replaces a reference in the old generation, which is G1's worst case. Shenandoah needs a large heap, so G1 stays
the default for a brigade. Huge pages and the tenuring threshold gained nothing measurable.

## 96 posts, 4 cores per satellite post, Shenandoah

| Run | Reports/s | Satellite submit-to-shown p99 | `unknown` | False takeovers | Takeover |
| --- | --- | --- | --- | --- | --- |
| Start | 200,000 | 52 s | 22% | 239 | 10.2 s |
| No repairs on a busy link | 200,000 | 81 s | 30% | 386 | 7.6 s |
| The same, a quarter of the tracks | 50,000 | 59 s | 4.6% | 99 | 2.1 s |
| Radios spread over relays, with later link changes | 50,000 | 1.52 s | 0.47% | 10 | 1.96 s |

- In the first run the link was the limit. One post sent 44 MB of repairs for 37 MB of picture: with 71 peers each stream is
  small, and a repair is as large as the segment that it protects.
- Stopping repairs cut them to 7 MB and raised that post's picture to 61 MB. The guess that this would restore the latency
  was wrong: the result was no better. The post then received 100,000 states a second on average, and the first run had
  already shown 0.83 core on the protocol thread. The rule stays, because it frees the link and does not apply at brigade load.
- In the third run, 70 of 71 posts had a saved-to-shown p99 within 2 s, with a median of 0.92 s. A dozen radios had chosen the
  last post as their relay and standby, because all radios without a relay probed the posts in the same order. They now start at
  different posts, and leave a relay that serves too many.

## 200,000 reports/s

One protocol thread decoded every update once and encoded about as many, and was full near 100,000 a second.
[Shared streams](shared-streams.md) and a [faster codec](codec-speed.md) removed that limit, so decoding on several threads was
not built. Two runs at `e5b7b01` followed, with 4 cores per satellite post and the default collector:

| Satellite posts' consoles | Satellite submit-to-shown p99 | Radio, watched, p99 | Violations |
| --- | --- | --- | --- |
| On ten 8-core machines | 71 s | 3.06 s | 109 requests without an answer |
| On each post's own machine | 2.13 s | 2.87 s | 72 final pictures |

The first run killed Kestrel before the load by mistake. Its late consoles had looked like a limit of fan-out. No ring overflowed,
and the fan-out threads used at most half a core, but most posts that served five or six of the ten machines had hundreds to thousands of
TCP retransmission timeouts, against about 20 to 150 at the others. That points to the network to those machines.

## The 72 final pictures: an error of the checker

The radios' agents had no unfiltered console. A `leave` record has no position, so their reference kept a track's last position
inside the filter. A slow or frozen console that had skipped the track's visit then seemed to lack it.

Five posts with one agent each, 30,000 tracks and a shared filter gave two such violations in 130 s; 32 s were too short. A satellite
post held both example tracks outside the filter, 19 and 30 versions after the reference. The agent now reads its post's whole
picture after the load, and the same scenario has no violation. The ten printed examples of the 72 have the same form, but the
histories were not kept, so they could not be checked again.

Rejected: accepting any track that another console has seen leave. A false `leave` would then excuse a missing track.

## Watched tracks on a radio

The guess that the four late radios had lost their relay was wrong. Three were late for 15 to 40 s at times unrelated to the kill.
Watched tracks had a reserved third of the link, and 6,000 aircraft need more. Beyond it they competed by weight with a backlog
that is minutes old. They also waited 750 ms however few they were. The fourth radio was late for 6 s after the kill, in step with the late satellite post.

Now they have up to three quarters, and wait 200 to 750 ms in proportion to their share. Both changes were made together, but the
first row never reaches a third, so it shows the shorter wait by itself. One relay stream over the real link layer in simulated time, 80 s after 40 s
(a scratch variant of `StreamLagBenchmark`); the runs are deterministic:

| Tracks, reports/s | Watched | Watched p50 / p99 before, s | After | Other states/s, before and after |
| --- | --- | --- | --- | --- |
| 600,000, 200,000 | 6,000 of any domain | 0.89 / 1.52 | 0.77 / 1.29 | 3,111; 2,944 |
| 600,000, 200,000 | 6,000 aircraft | 0.93 / 3.00 | 0.81 / 1.38 | 2,328; 2,176 |
| 180,000, 60,000 | 6,000 aircraft, seeds 2 and 3 | p99 2.21, 2.53 | 1.49, 1.32 | 3,074, 2,987; 2,892, 2,798 |
| 60,000, 20,000, radar noise | a fifth, seeds 1 and 2 | p99 1.70, 1.91 | 1.72, 1.82 | p99 of all: 5.71, 5.52; 5.55, 5.62 s |

About 0.5 s of the p99 is one retransmission, which holds up the ordered stream.

### A track that leaves the filter during a relay change

One proxy run lost 8% of its processor time to the hypervisor, had 11 false takeovers, and ended with three real violations: a
radio's consoles kept an old version of a track. Its logs were not kept. A test then showed one way to get that result. A new relay
classified each track by its current state, so one that had just left the filter waited behind 600,000 others. The relay now also
looks at the 20 s of its history.

That left a track that had moved earlier: during a longer outage that ends with another or a restarted relay, or before a console
opened its filter while the new relay had not yet sent the track. A radio whose shard is 15 s behind now lists the tracks that it
holds inside its filters. It does so after the relay's `Begin`, which also covers a subscription that the relay restarts.

Simulated, with 8 satellite posts, one radio that watches a fifth of 60,000 tracks, and 20,000 reports a second. The relay is killed
when the radio's outage of 60 s begins, and about 1,450 tracks leave the filters. Three seeds, each equal up to the fault:

| | Last of those tracks corrected, s | Converged, s |
| --- | --- | --- |
| Without lists | 27.3, 26.8, 27.1 | 28.5, 27.9, 28.4 |
| With lists (12,000 tracks) | 7.2, 7.1, 7.2 | 28.5, 28.0, 28.3 |

The first threshold was 10 s. A relay change without an outage exceeded it in all three seeds, and listed 8,000 to 12,000 tracks for no gain.
At 15 s it lists none. A track that neither the history nor the dictionary covers can therefore stay until the lag is 15 s.

## A post that gains a shard

The late satellite post was on time except for 6 s after the kill, when its processor time doubled and its downlink stayed at
7 Mbit/s. That fits a new standby, though the run does not record which posts those were. Each of its 71 subscribers leaves the shared stream to subscribe, and
only 20 a second could join again, because dictionaries were compared state by state.

They are now compared as flat records, all in one round, after 300 ms instead of 1 s. In a scratch variant of
`DisseminationCostBenchmark 72 0 600000 200000`, the measured post gains one shard. Three alternating runs on a busy machine; the changes were not separated:

| | States encoded in 6 s | Extra processor time, s | Until all share again |
| --- | --- | --- | --- |
| Before | 695,000 | 1.23, 0.91, 1.59 | 4 to 5 s |
| After | 178,000 | 0.31, 0.55, 0.57 | under 2 s |

That change slowed the brigade's first takeover, when the code is not yet compiled: the new standby compared dictionaries while its
own votes and installations waited. The delay is 1 s again, and a round compares 2,500 slots per subscriber, at least 40,000. The gain
with 71 subscribers was not measured again. Each `brigade` run below had 16 cores beside another run. The first loss takes
0.7 to 0.9 core at every post, so it saturates those cores.

| Code | Runs | Takeover, s | Standby replacement, s |
| --- | --- | --- | --- |
| `b2b88a3`: 300 ms, 400,000 slots | 3, full length | 2.37-2.54 | 3.21-4.69 |
| 1 s, 40,000 slots | 2, kill at 72 s | 2.26-2.58 | 3.13-3.53 |
| The same, and radios always vote | 2, kill at 72 s | 2.24-2.46 | 2.95-3.15 |
| `4007da3` | 4, kill at 72 s | 2.03-2.30 | 2.60-3.08 |

A third round lost hundreds of processor seconds to the host: 2.9 and 3.9 s for the two variants, 2.2 and 8.4 s for `4007da3`. That commit had
false takeovers in 3 of its 6 runs and the variants in none. The remaining 0.2 to 0.4 s are not attributed; the longer timeout after a local
pause, the owner's publication of the last updates and the compiler options are candidates.

The revert was not enough. `mass-takeover` at `a21eb86`, on 18 cores beside a build, took 2.85 s and 5.23 s at its first loss (4.42 s before
the revert, 2.89 s at `e5b7b01`) and at most 2.03 s and 2.81 s at the later ones. Both times the slowest shard was 45, whose owner had just become the
standby of one of Kestrel's shards. [overload.md](overload.md#votes-behind-the-picture) has the cause and the changes.

At that time, adding the shard to the shared stream itself was rejected. Without seeding per subscriber, its first states would take about 11 Mbit of
an uplink that has 3.5 Mbit/s to spare.

## The breaking rate

`division-proxy` has the division's picture and links with 16 satellite posts. Each owns nearly 5 times as many tracks, so its
busiest uplink carries 8 Mbit/s where the division's downlinks carried 6.5. With 8 satellite posts, the links were full at 200,000 reports/s.
One run per row on 32 cores, without a fault, 30 s after 70 s of warm-up:

| Reports/s | Satellite submit-to-shown p50 / p99, s | Radio, watched, p99 | Busiest uplink, Mbit/s | Busiest protocol thread | Log thread; I/O wait |
| --- | --- | --- | --- | --- | --- |
| 200,000 | 0.75 / 1.48 | 1.43 | 7.9-8.0 | 0.38 core | 0.02 core; 1% |
| 230,000 | 0.98 / **2.12** | 1.90 | 8.5-9.7 | 0.42 | 0.02; 0% |
| 260,000 | 1.02 / **2.15** | 1.86 | 9.2-10.2 | 0.45 | 0.02; 0% |

The limit is the satellite link, in two steps. Above 68% of an uplink, repairs stop and each loss costs a round trip. That fits
230,000, where the median rises by 0.23 s while the downlink carries no more bytes than at 200,000. Near 260,000 the busiest uplink is full. In
`lab simulate-lag --satellites 16 --radios 0 --tracks 600000`, where processing takes no time, saved-to-shown p99 rises in the same way: 0.54,
1.17 and 1.39 s at 200,000, 280,000 and 340,000. A real division has less write traffic per link, so its limit is probably higher.

With the kill, at full length, 200,000 reports/s gave 1.89 s and 1.72 s, a takeover of 2.13 s and no violation. Standby replacement took 4.3 s,
because the survivors' shards are large and their uplinks full. A run of 70 s, which weighs the kill more, on a machine that lost 9% to the hypervisor, gave
3.84 s, 3.10 s and a standby replacement of 5.9 s, which is a violation. Another at 150,000 gave 2.89 s, 1.98 s and 5.0 s.

The 1.89 s did not repeat. Six full-length runs on an otherwise idle 32-core machine, alternately, with seeds 501 to 503:

| | `582a469` | `753c5a0`: votes go before the picture, and other changes |
| --- | --- | --- |
| Satellite submit-to-shown p99, s | 4.56, 3.16, 2.05 | 2.83, 3.14, 3.48 |
| Satellite saved-to-shown p99, s | 2.20, 1.70, 1.24 | 2.15, 2.44, 2.72 |
| Radio, watched, p99, s | 3.48, 2.02, 1.85 | 2.51, 2.70, 3.78 |
| Standby replacement, s; over 5 is a violation | 9.13, 5.15, 4.06 | 4.34, 3.89, 3.59 |
| Reports refused or `unknown` | 3.4%, 0.29%, 0.33% | 0.02%, 0.05%, 0.07% |
| Processor time withheld by the host, s | 538, 11, 22 | 118, 6, 2 |

The later commit saves sooner and shows later. In a traced run on a host that withheld processor time, the new standbys' protocol threads
were full for 20 s: each saved update was routed to 15 private streams, and the subscribers stayed too far behind to share again. A decoding slice
of 30 ms instead of 10 was no better there, in one run. [standby-change.md](standby-change.md) has the causes and the changes.

The whole division in `lab simulate-lag`, at 260,000 reports/s, took 60 GiB and gave no result within an hour, so it was stopped.

## Memory

Retained heap of a simulated satellite post is 45, 109 and 298 MiB with 60,000, 200,000 and 600,000 tracks, or 0.5 KiB per track. Rate adds
only the history: 100 MiB at 200,000 reports/s. An idle post has 0.8, 3.0 and 12.2 MiB with 24, 96 and 240 posts, which grows faster than
the roster but is small.

A real post with 600,000 tracks had about 410 MiB live, so most of its 1.3 to 1.7 GiB resident is the collector's reserve.
`MinHeapFreeRatio=20` with `MaxHeapFreeRatio=40` did not lower the peak: 1,690 MiB after 240 s with a kill, against 1,615 after 120 s without
those options. They were not adopted, but the table of rates and the full-length run above used them.

## 240 simulated posts

With 240 voters, 80 of them radios, the cluster did not start. Every starting voter repeated its state query each 1.7 s, over
a reliable channel. A radio's answers to one round are 130 KB, or 5 s of its uplink, so its queue only grew.

| Change | Result, one run each |
| --- | --- |
| none | no radio connected after 32 s; each still received 20 KB/s of control messages |
| a radio keeps at most 24 of its own queries open | not started after 13 minutes of CPU time |
| also, no repeat to or from a radio within 1 s + 80 ms per voter while a query is open | every post connected after 44 s |
| 15 voters, without the second change | started after 19.5 s |

`lab simulate-scale` with 15 voters and no load, seed 1; `docs/scale.svg` at `574c381` has later runs, also with load:

| Posts | Idle radio, kbit/s | Radio, 10 s from a loss | Idle satellite | Takeover | Simulator CPU per post |
| --- | --- | --- | --- | --- | --- |
| 24 | 8.1 | 11.5 | 120 | 2.46 s | 2 ms/s |
| 96 | 8.5 | 12.2 | 376 | 2.52 s | 20 ms/s |
| 240 | 8.5 | 46.8 | 904 | 2.51 s | 65 ms/s |

A satellite post's heartbeats grow with the roster, and its idle CPU faster than that: several polls visit every shard.
At `67e9b0c`, where a radio's control traffic stays on its hubs, the busiest radio receives 12.5 kbit/s after a loss at 240 posts.

## What 1,000 posts would need

- **No all-to-all.** An idle satellite post receives 120 kbit/s with 24 posts and 904 with 240, so 1,000 would take over a third
  of the link. Sources must form a tree, or use the satellite's multicast, and heartbeats must follow that tree.
- **Few voters.** A vote goes to every voter. Between 7 and 15 voters in different failure domains are enough, and
  `voter = false` already allows that.
- **Partial replicas.** At ten times the division's rate, 19 bits per update are 38 Mbit/s. A post must subscribe by area, as a
  radio's consoles already do for priority. Six million tracks would also take 3 GiB of live heap.
- **Grants and announcements by gossip.** Each is now sent to every post.

## The roofline of a fast post

At 200,000 updates/s and 600,000 tracks, on the virtual machines of [the earlier figures](figures-before-0.4.0.md#division). The
measured figures are the median post's, in the last minute of one `division` run, before [the changes to the per-update path](#the-per-update-path).

| Resource | Limit | Measured |
| --- | --- | --- |
| Downlink | 9,900 kbit/s less 750 of headers and acknowledgements, at 11 bits per update: 830,000 updates/s | 19.1 bits of picture, 1.6 of requests and appends, 3.4 of headers, and 7.6 of repairs while there is room. At 400,000, entries are larger and take 17.1 bits: about 450,000 fit |
| Protocol thread | 0.4 µs of decoding in a hot loop, and three cache misses of 0.1 µs: 0.7 µs | 2.9 µs: 0.6 decoding, 0.6 the replica and relaying, 0.3 the stored picture, 0.4 the links, and 1.0 for entries, requests and timers |
| Whole post | The same, and 0.5 µs to copy and encrypt 4.5 console updates of 81 bytes: 1.2 µs, or 0.24 core | 5.5 µs, or 1.09 cores: fan-out 1.1, HTTP 0.6, collector 0.5, storage 0.2 |
| Memory | One row of 48 bytes, an id and a label: 0.1 KiB per track | 1.0 KiB live, in the decoder, the replica, the fan-out picture and recent entries; 3.4 KiB resident |
| Allocation | None | 0.95 KB per update before the changes below, a quarter of it for states that are rebuilt from rows |

So the link is within a factor of two of its limit, and the processor within five. The profile is flat: no method has more than 3%.

## Shard logs on 96 machines

The first runs of the [shard logs](shard-log.md) were much worse than the streams before them. The simulator had not shown that, because
its processing takes no time. Each row is one shortened run with seed 1, and adds to the one before it.

| `division-field` | Violations | Submit-to-shown p99: worst; median post | The median post has caught up after |
| --- | --- | --- | --- |
| Start | 9,028 | 142 s; 76 s | never |
| Time slices, max-min shares, smaller requests, a growing heap, rounding by accuracy, fewer fetches | 12 | 53 s | 75 s |
| Parallel decoding, longer retention, fewer codec restarts, four collector threads | 4 | 7.5 s; 1.85 s | 45 s |

`division` began with 1,221 violations and a median p99 of 10 s. Three feedback loops turned the cold start's backlog into a lasting one.

1. **A backlog of decoding reached the receive queue.** Appends and results then waited, peers retransmitted, claims looked late, and
   followers subscribed at substitutes. Messages now only store entries, and the logs are applied in slices of 15 ms. The gain of this
   change alone was not measured.
2. **A post that fell behind had its downlink overflowed for good**; see [loss-recovery.md](loss-recovery.md#a-full-downlink).
3. **A follower 10 s behind got snapshots**, whose states cost both ends about ten times an update. In the second row they were 350,000
   states per post, and in the third 70,000. Entries now stay for up to 60 s while a reader is behind. At first that also kept a link that
   cannot carry the logs from changing to compacted streams, so such a reader does not count.

Shards decode independently, so a backlog of 12 KB or more is decoded on all cores; applying stays on the protocol thread. Other threads
do two thirds of the decoding in a cold start, and 0.01 core of it later. The two rows do not separate its gain: the median post applied
67,000 and 122,000 states a second in its second and third 10 s without it, and 104,000 and 190,000 with it.

## Forwarded requests

A forwarded report repeated its id, source, description and absolute values. Each session now remembers the last report of each track, and
a result omits a repeated owner and time. Admission counts real bytes in place of an estimate.

| Requests and results sent, kbit/s | Before | After |
| --- | --- | --- |
| `brigade`, median satellite post | 236 | 99 |
| `division`, median satellite post | 600 | 219 |
| `division`, a radio's whole uplink | 109 | 59 |

A Forward's header and its answer are now most of the rest. Dead reckoning would save about 2 bytes of 30, and was not built.

## Full-length runs

`docs/performance.md` at `55e3253` has five. A sixth, `division` with seed 901 shortly before `c0267f2`, had a satellite
p99 of 7.6 s (median post 1.41 s) and one violation: a radio's shard stalled for 5.7 s in a planned handoff. The runs named `0b9f0a3`
were built just before its last rebase, and lack one change to `Batch`. A third `division-field` failed in its set-up.

The worst post is later than with the streams, on other machines: 2.13 s, 1.10 cores and 1,571 MiB at `e5b7b01`, and 3.02 and 1.75 s at
`574c381`. A log gives a slow post no compaction for 60 s. With uneven load, the median post improved from 10.2 s to between 1.6 and 2.3 s.
The next steps are to apply shards in parallel, and to move radios off a relay that lags.

The runs found two defects:

- **A permanent stall.** A post 60 s behind discarded entries that it had not applied, and its source ignored the fetches, having sent
  those entries. It now subscribes again. In the next `division-field` run, three posts were over 60 s behind and recovered.
- **One backup for all radios.** Every radio ranked the same idle post second, or took the first that had caught up. In a simulated
  brigade with seeds 1 and 2, one post backed up 5 and 7 of 8 radios; with a price per backup, 3 and 2; and with a wait of up to 3 s
  for posts that are catching up, 1.

## Corps

One run with seed 909 and 120 s after the warm-up. It has three flaws: a satellite post's machine was lost 35 s into the load, the class
path had the jars of both `0b9f0a3` and `753256e`, and the machines were returned before the histories had been merged.

The radios' failure precedes the load. One that stayed `recovering` sent 936 datagrams a second, almost all acknowledgements and
status, against 35 at a radio with a relay. That is 680 kbit/s, so its link dropped 59% in each direction, and it changed 22 routes a second.
A radio without a relay must limit the number of peers that it talks to; see [radio-majority.md](radio-majority.md).

## The per-update path

Problem: slow machines, and relays above all, saturated their protocol thread. async-profiler ran for 33 s on 24 satellite posts of a real
`division`, once at `55e3253` and once at `04366e2`. The machines differ between the runs, and so does other code. The decoder did not
change, and took 114 and 111 millicores, so the machines were about equally fast. Each row is the mean time of the methods that one change affects.

| Cause | Change | Before, millicores | After |
| --- | --- | --- | --- |
| The stored picture scanned all entries every 2 s | [Encode each change as it is applied](stored-picture.md) | 40 | 8 |
| A relay looked up each update by id twice, although the track already waited | A bit set over dense entry indexes | 23; 267 at a relay of two radios | 11 |
| Each codec restart rebound every slot by id | Restarts are a quarter as frequent; they also became a permutation | 33 | under 5 |
| A log's entries were in a tree | A list that is searched from its end; the row is all of `onRecords` | 20 | 9 |
| Only part of a replica entry was prefetched | Prefetch all of it | 32 | about 25 |
| The fan-out hashed each id and read each track's attributes | A slot cache by entry index; filter categories in the row | 78 | about 33 |
| Filters were matched in three loops | One loop over packed positions. **No gain** | 69 | 80 |
| The protocol thread; the fan-out thread; collector pauses | All changes between the commits | 521; 176; 64 | 422; 139; 17 |

In those 33 s the median post fell from 0.93 to 0.74 core, and the busiest from 1.61 to 1.09. That is 3.7 µs per update, three times the
roofline. Of the protocol thread's 2.1 µs, 0.55 are decoding, 0.33 applying, and the rest links, requests and timers.

Resident memory stayed at 1.9 GiB. A relay had about 620 MiB live at `55e3253`: 250 in arrays of longs and ints (rows, dirty sets and
models), 65 in replica entries, 59 in the state history and about 40 in its radio's queue of new tracks. The three copies of each
track, in the decoder, the replica and the fan-out, were not merged.

A post that lost half of its processor to the host in `division-field` applied 74% of the updates, yet its lag grew by nearly a second per
second. The probable cause was that each shard got equal turns, so that the busiest bore all of the shortfall. The oldest entries now go
first. That change was not measured by itself, and it adds no capacity.

Decoding 336 logs in a loop took 340 to 440 ns per update, and 280 to 320 with `MaxInlineLevel=15`, on a busy machine. That option was not
tried on real posts. Forcing the inlining of the residual tables gained nothing.

## Not built

- **Event-driven wake-ups.** At 500 reports/s a satellite post took 0.21 core in its second minute: 0.10 in the protocol thread, 0.05 in
  the compilers and 0.035 in HTTP. The thread's 250 sleeps a second were 0.009 core, and the timers of links and logs about 0.02. It
  also gets several hundred datagrams, requests and syncs a second, so waking for each would be no rarer.
- **Heartbeats that do not grow with the roster.** Under load every fast pair exchanges entries ten times a second, and sends none.
- **Shorter datagram headers.** The link layer's own are 1.2% of a division's link; Ethernet, IP, UDP and encryption are 5%.
- **A larger fan-out ring.** It overflows only on a post that lacks processor time, where compaction is what lets it recover.
