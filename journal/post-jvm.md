# A post's JVM and its protocol thread

A post must stay within 512 MiB resident at 60,000 tracks, where about 50 MiB is live, and still
grow to 600,000 tracks. No pause may approach the 600 ms suspicion timeout.

All runs used JDK 17 and posts on loopback, on a 32-core virtual machine that other jobs overloaded
(load average 27 to 97). Each is a single run of 70 to 110 s, so CPU and pause figures are rough.

## Collector, at 60,000 tracks and 20,000 reports/s

Six posts, except eight in the first row.

| Options | Peak resident, MiB | Longest pause, ms | Result |
| --- | --- | --- | --- |
| G1, `-Xms192m`, `GCTimeRatio=4`, no fixed maximum | 1,003-1,186 | 138 | The heap grew to 3.3 GiB |
| Serial | 305-315 | 441 | Least CPU, but full collections grow with the picture |
| Shenandoah, `SoftMaxHeapSize=256m` | 859-1,060 | 20 | 0.61 core of collector time |
| G1, `G1ExpandByPercentOfAvailable=0`, pause goal 50 ms | 384-444 | 147 | The young generation shrank; 4 times the collections |
| The same with `-Xmn96m` | 362-375 | 123 | Good here, but see below |
| **Chosen:** also `-Xmx4g`, `GCTimeRatio=1`, expansion by 3% | 385-423 | 229 | Load average 96 |

The first guess was that `GCTimeRatio` alone restrains G1. It does not: G1 multiplies the threshold
by the heap's share of half the maximum, down to 1%, and pauses take more than 1%.

With expansion off, growth to 600,000 tracks went one region at a time: 440 pauses per post in 110 s
(four posts, 40,000 reports/s), most of them preventive. The chosen options took about 105 per post
(three posts, 15,000 reports/s), with no full collection, 0.95 to 1.2 GiB resident, and a longest
pause of 200 and 393 ms in two runs.

No gain: `MaxTenuringThreshold=1`; `G1RSetUpdatingPauseTimePercent=50` (refinement 0.034 core
against 0.036).

Those 600,000-track runs were not healthy, for another reason: installing shards of 27,000 tracks
held the protocol thread for up to 3 s, and each stall caused the next takeover. The stall log line
and `protocol_thread_stalls` came from that search.

## Waking the protocol thread

The first design slept on a selector, was woken by the API and storage threads, and kept 2 ms
between iterations. Side by side, a 4 ms minimum took the thread from 0.171 to 0.151 core. Since the
post must be polled every 5 ms anyway, the selector then had 1 ms left to save, for a second system
call per iteration. It was replaced by a fixed 4 ms period, which adds 2 ms per hop on average.

## Inlining

Problem: on 2-core machines the C2 compiler thread used 45 to 54 s of processor time in the first 200 s of brigade load, as
much as the protocol thread. One run with four settings side by side, on 3 or 4 satellite posts each; means over a window
of 110 s that holds a takeover and a restart. The machines differ, so the protocol column is noisy.

| Setting | C2 in the first minute | C2, cores | Protocol thread, cores | Whole post, cores |
| --- | --- | --- | --- | --- |
| Default | 31 s | 0.16 | 0.32 | 0.70 |
| Less inlining (chosen) | 13 s | 0.04 | 0.29 | 0.53 |
| The same, without uncommon traps | 15 s | 0.04 | 0.33 | 0.59 |
| C1 only | 0 | 0 | 0.44 | 0.78 |

The guess that deoptimization on first-time failure paths was the main cost was wrong: removing the traps gained nothing once
the compiled methods were small.

## Where a brigade post's time went

Problem: the busiest post took 0.63 core against a target of 0.5. The figures below are from 24 posts on 20 cores of one virtual
machine (AMD EPYC, 32 MiB of L3 cache in all), read from `/proc/PID/task/*/schedstat`. Stacks came from async-profiler.

| Thread of a relay | Before: cores | of which system | Wake-ups per second | After: cores |
| --- | --- | --- | --- | --- |
| Protocol | 0.33 | 0.028 | 430 | 0.27, mostly from a faster codec |
| HTTP event loops | 0.104 | 0.031 | 390 | 0.057 |
| Fan-out | 0.068 | 0.007 | 160 | 0.020 |
| Collector | 0.054 | 0.001 | 50 | 0.011 |
| JIT | 0.043 | 0.001 | 35 | 0.020, in a later window |
| Log and checkpoints | 0.025 | 0.016 | 340 | 0.026 |
| Feeds, idle | 0.003 | 0.001 | 40 | 0 |

The first guess was system calls and ciphers. They were small: of the protocol thread's time, `sendto` took 6% and ChaCha20 2.5%.
Almost everything ran on cold caches instead. One HTTP request cost several hundred microseconds, spread evenly over Netty.

Each option below ran on two satellite posts and one or two radio posts, beside posts without it, in one run without faults.

| Option | Gain by itself, cores | Verdict |
| --- | --- | --- |
| No concurrent refinement | 0.05-0.06; the pauses took no more time | Chosen |
| Longer fan-out cycle; flat picture | 0.05; 0.03 ([fan-out.md](fan-out.md)) | Chosen |
| Transparent huge pages | 0.025-0.05, in every thread | Chosen. The earlier trial could not see it between different machines |
| C2 thresholds at 30% | 0.006 in the event loops; 0.01 on a radio | Chosen |
| Netty's leak detector off | 0.004 | Chosen |
| Poll every 8 ms, fsync every 16 ms | 0.026-0.03 | Rejected: by calculation it adds 20 ms to a p99 with 50 ms of room |
| One event loop | 0.008 | Rejected: 300 consoles need two, and they connect before their cost is known |
| Serial collector | None | Rejected |
| BoringSSL through `netty-tcnative` | 0.002 | Rejected: a native library for no gain |
| Netty's pooled allocator; a young generation of 128 MiB | None | Rejected |
| Netty, TLS and NIO compiled by C1 only | Loses 0.02 | Rejected |

Report parsing (0.005 core), result encoding (0.001), status snapshots (0.001) and checkpoints (0.002) were left as they were.

## 600,000 tracks under the default options

Nine posts on loopback with TLS, 200,000 reports/s, 60 s of warm-up and then 35 s. Three posts stand for a division's: each owns
8,300 tracks and serves 31 consoles. The other six own the rest. One post per row.

| State of the code | Collector | Applied per second | Collector, cores | Whole post, cores | Young pauses |
| --- | --- | --- | --- | --- | --- |
| Flat replica and fan-out picture | G1, default | About 130,000; the owners were saturated | 0.14 | 0.82 | 25-90 ms |
| The same | Shenandoah, 3 GiB | The same | 0.07 | 0.95 | |
| Also a flat codec dictionary, and frames encoded once | G1, default | 196,000 | 0.09 | 0.76 | Mean 14 ms, at most 42 |
| The same | G1, `SurvivorRatio=2` | 196,000 | 0.16 | 0.78 | Mean 15 ms, at most 92 |
| The same | G1, young generation up to 512 MiB | 196,000 | 0.09 | 0.74 | Mean 21 ms, at most 203 |

The cause of G1's cost was the data, not the collector: three tables each kept one object per track alive for the 3 s until its next
update. With primitives overwritten in place, one set of options serves both sizes.

## Cold start

Problem: on 2-core machines, new processes that met the full load at once caused 10 false takeovers. Eight posts at 20,000 reports/s
did not reproduce that on a faster machine, with two cores each or with one. Sixteen satellite posts that share 8 or 12 cores did,
with the whole load arriving within 2 s and a run of 22 s. The JIT threads took 40 to 50% of each post's processor time. Each row
adds to the one before it, and each cell is one run.

| Change | False takeovers, 8 cores | 12 cores | Reports refused, 8 cores |
| --- | --- | --- | --- |
| Start | 90 | 33 | 21% |
| The processor savings above | 66 | | 18% |
| A watchdog thread sends heartbeats during an iteration of over 100 ms, for at most 2 s | 89 | | 31% |
| The socket is emptied first, and peers whose datagrams wait count as heard | 52 | 34 | 19% |
| The link's rate is not measured while datagrams wait | **0** | **0** | 0.3% |

The first guess was that long iterations (up to 0.95 s) delayed the heartbeats. They do, but covering them gained nothing by itself.
The logs then showed posts that lost contact with all peers at once: the heartbeats were in their own socket buffer. After that fix no
peer was unreachable, yet the takeovers continued, and satellite posts chose relays. Waiting in the receiver's buffer looks exactly like
a queue on its link, so the post measured a slow link, counted as a radio, and its standby took its shards. The last change was not
run without the other two.

The posts still cannot carry that load on half a core while they compile: 43% of the reports timed out as `unknown` on 8 cores,
and 7% on 12. Warm-up, class data sharing and thread priorities were not built.

Two fifths of the main thread's start went into Netty's `SslContextBuilder`, which loads Bouncy Castle's provider to parse a built-in
test key. Passing it parsed keys gained nothing, so `ServerTls` now uses the JDK directly. Side by side on a busy
machine, the time until a post listens fell from 4.4 to 3.0 s, from 3.4 to 2.5 s and from 1.8 to 1.2 s in three trials.

## The JIT compiler after a restart

A restarted post is the busiest of a `brigade` run, because its mean includes all of its compilation: 10 s of C2 and 3.7 s of C1 in
its first 25 s, under a profiler. Sixteen new satellite posts met the full load in one run, two or three per row.

| Options | Cores, first 120 s | Cores, last 30 s | Verdict |
| --- | --- | --- | --- |
| Those chosen above | 0.310-0.318 | 0.216-0.221 | |
| Default C2 thresholds | 0.315-0.321 | 0.234-0.237 | Rejected |
| Half as much inlining again | 0.307-0.312 | 0.233-0.235 | Rejected |
| No uncommon traps | 0.341-0.344 | 0.233-0.238 | Rejected |
| Fewer loop optimizations | 0.303-0.309 | 0.216-0.219 | Rejected: fan-out took 0.145 core instead of 0.127 at 200,000 updates/s |
| No tier 2 (`Tier3DelayOn=1000`) | 0.299-0.304 | 0.207-0.213 | Chosen |

## Memory over time

Resident memory had risen by up to 58 MiB in an hour. To find a leak, five posts ran for 25 minutes at 5,000 reports/s with tracks
that expire after 60 s, 35 consoles, and a kill, isolation or pause every minute. Three posts were sampled every 3 minutes.

| Measure | 3 min | 12 min | 18 min | 24 min |
| --- | --- | --- | --- | --- |
| Live heap of one post, MB | 54.6 | 58.7 | 59.6 | 59.9 |
| Live heap of another, MB | 45.3 | 45.7 | 45.6 | 45.6 |
| Memory that the JVM has committed, first post, MiB | 386 | 386 | 386 | 386 |
| Resident memory, first post; second; a radio, MiB | 332; 344; 294 | 365; 362; 305 | 370; 369; 310 | 370; 373; 310 |

The large classes' counts were level after 12 minutes, and the committed memory was constant. Resident memory approaches it from
below, which fits pages that are touched for the first time. This shows no leak, but it cannot exclude one of a few MiB an hour.

## The compiler's share, second look

In one `brigade` run, the compiler threads took 18.0 of a restarted post's first 39.3 s of processor time: 14.5 s in C2 and 3.5 s in
C1. Other posts spent 24 of 74 to 83 s there in 200 s. C2's log has no single cause: 3,457 compilations of 2,795 methods.

Fifteen new satellite posts met the full load, three per row. Processor seconds in their first 131 s:

| Options | C2 | Whole post | Other threads, last 25 s | Verdict |
| --- | --- | --- | --- | --- |
| Those chosen above | 11.9-12.3 | 46.4-47.4 | 5.6 | |
| No inlining in the elliptic curves, and no C2 for the lambda generator | 11.7-12.0 | 46.0-47.0 | 5.4-5.7 | Rejected: within the noise |
| The same, and no optimization that copies loop bodies | 10.1-10.5 | 45.3-46.0 | 5.7 | The loop options are chosen |
| Those two, and twice the C2 thresholds | 9.3-9.9 | 44.8-46.4 | 5.6-5.7 | Rejected: the event loops lose it again |
| Those two, and less inlining | 8.9-9.1 | 45.2-45.7 | 5.9-6.0 | Rejected: slower for good |

A second run, over 116 s:

| Options | C2 | Whole post |
| --- | --- | --- |
| Those chosen above | 14.3-15.3 | 52.3-53.2 |
| The loop options, except that unrolling and range check elimination stay | 13.0-13.6 | 51.5-51.8 |
| A fan-out cycle of 50 ms ([fan-out.md](fan-out.md)) | 14.0-15.1 | 50.4-51.6 |
| **Chosen:** all loop options and that cycle | 12.1-12.9 | 48.7-50.0 |

Fewer loop optimizations were rejected earlier because they cost a division's fan-out 0.018 core. A division's post has 0.9 core of
room and a brigade's has none, so the choice is now reversed. Neither the division nor the slow machines were measured again here.

A dynamic class-data archive took an idle post's first 7 s from 3.8-4.0 to 3.0-3.1 s of processor time, in two trials each. That is
0.004 core over a run. It was rejected, since the archive has 24 MB and is valid only for one JDK build and class path.

## Memory under faults

Problem: `chaos` reached up to 590 MiB resident, in steps that never fell again. At 470 MiB, 86 to 109 MiB of the heap was live, and
memory outside the heap was constant at about 172 MiB. Faults promote 5 to 20 MiB of short-lived data per pause. G1 spread its
collection over eight mixed pauses and fell behind, and each marking then grew the heap to keep 30% free beside the garbage.

One run of `chaos` with seed 10, 40 s of warm-up and 130 s, with the options side by side on the satellite posts. The faults hit posts
unequally, and the machine was overloaded. Only processes with more than 25 pauses count.

| Options | Peak resident, MiB | Largest heap, MiB | Longest pause, ms |
| --- | --- | --- | --- |
| Those chosen above | 430-521 | 344 | 885 |
| `MinHeapFreeRatio=15` | 452-498 | 328 | 659 |
| Two mixed pauses, of up to 30% of the heap | 411-481 | 302 | 738 |
| **Chosen:** both | 394-464 | 282 | 500 |

Without faults the mixed settings changed neither CPU nor memory. The full-length scenario was not run again here.

`AlwaysPreTouch` also touches each later growth of the heap, inside the pause. At 600,000 tracks, steps of 230 to 320 MiB took 590 to
770 ms. With the smaller ratio and smaller dirty sets, the longest pause of the three posts of that benchmark was 214 ms.

## A heap that grows with the picture

Problem: with shard logs at 600,000 tracks, collections stopped a post for a seventh of the time, and for a fifth while the picture grew.
One `division` run of 110 s, with each row on 12 machines; figures are their medians, and cores are those after the warm-up.

| Options | Pauses in all, s | Longest, ms | Collector, cores | Whole post, cores | Heap, MiB |
| --- | --- | --- | --- | --- | --- |
| Those chosen above: a young generation of 96 MiB | 15.6 | 295 | 0.24 | 1.17 | 998 |
| Four threads, tenuring threshold 1 | 11.3 | 148 | 0.38 | 1.45 | 905 |
| Four threads, young generation up to 768 MiB, `GCTimeRatio=4` | 8.3 | 231 | 0.17 | 1.22 | 1,139 |
| Shenandoah | 0.01 | 2 | 0.14 | 1.27 | 3,902 |
| Four threads, threshold 1, up to 768 MiB, `-Xms2g` | 2.6 | 134 | 0.04 | 1.03 | 2,052 |

A young pause takes about 50 ms at either size, so the large generation wins, but only if the heap has room for it. Under Shenandoah the
protocol thread was slower, and the posts were 13 s behind after the ramp, against 1 to 4 s.

`-Xms2g` would break a brigade's 400 MiB, and a fixed `MinHeapFreeRatio` of 60 would too, by calculation. So `HeapSizer` sets that option at
run time, for a heap of 3 KiB per track. `AlwaysPreTouch` is gone, since it touched each growth inside a pause, at 2.4 ms per MiB. In a
full run the collector then took 0.10 core, the longest pause of any post was 213 ms, and resident memory rose from 1.3 to 2.0 GiB.

A division's post also wrote a checkpoint about every 10 s, whenever its log was as large as the last one. It now waits for four times that,
or the usual 30 s. With a cheaper encoding of sources, that thread fell from 0.045 to 0.018 core.

## A cold start on one core

Problem: 24 posts on one-core machines, which leave a post about 0.65 core, met the full brigade load 30 s after their start. Nearly all
were saturated for the whole first minute. Two causes were in the options:

- `Tier3DelayOn=1000` kept all code in C1's slow profiling tier while C2's queue was long.
- AES-GCM uses the processor's instructions only in C2 code, and its callers run too rarely to get there early. Lower thresholds for them
  took `SslHandler.wrap` from 7.5% to 4.3% of the first 30 s, side by side on two posts each. Compiling them synchronously gained nothing more.

Processor seconds of the protocol and HTTP threads until 60 s into the load, on the same four machines per row. In the earlier run, two
thirds of the posts already had the lower thresholds.

| Options | Earlier run | This run | Verdict |
| --- | --- | --- | --- |
| Both corrected | 24.4, 24.5, 25.4, 28.9 | 19.4, 16.9, 27.2, 28.4 | Chosen: two machines had idle time after 20 s |
| C1 only | 22.7, 23.7, 28.5, 19.9 | 30.3, 30.0, 31.7, 31.6 | Rejected: never quite saturated, but slow for good |
| Both, and the serial collector | 21.0, 23.5, 28.5, 25.8 | 21.9, 19.8, 29.8, 19.1 | Rejected: it saves 1 s, and does not suit a division |

Ten times the C2 thresholds, tried in a later run, left the HTTP threads 0.018 core slower. A post still needs about 18 s of compilation.

## The cost of relays and mirrors

Problem: the busiest `brigade` post took 0.44 to 0.68 core, against 0.29 at `574c381`. The runs from here on had 24 posts and the lab on
16 cores of a virtual machine whose other 16 were overloaded. Each figure is from one run with seed 3. At `55e3253`, 60 to 90 s after the start:

| Part | Cores |
| --- | --- |
| Protocol thread of a satellite post | 0.16: decoding and applying 0.05, links and sockets 0.04, the rest writes and timers |
| HTTP; log; fan-out | 0.058; 0.019; 0.016 |
| Compilers; collector | 0.029; 0.015 |
| **A satellite post without a radio** | **0.30** |
| A relay's stream, with its filters and backlog | 0.09 more |
| A backup's decoding | 0.06 more |
| **Relays** | **0.37 to 0.51** |

The roofline, from the codec's hot loops, is 0.01 core for the logs and 0.02 for each stream or mirror. The kernel takes 0.04. So a relay
with a mirror could reach about 0.1, and is five times that. No method has more than 4%, and the largest are table lookups, which fits cache
misses. The guesses that polling, encryption or hand-offs to decoding threads were the cause were wrong: they take about 0.03, 0.004 and
nothing. The target of 0.2 needs a cheaper full model, and a backup that does not decode. Neither is built.

## A cold start at the full rate

Problem: `field` saturated the 16 cores for 50 s. A post got 0.5 core, of which its two HTTP threads took 0.18, much of it interpreted,
because C1 waited for a processor 87% of the time. TLS handshakes were a third of that, since sensors open more connections when results
are late. The protocol thread got 0.12. Runs of about 60 s without faults; each row adds to the one before it:

| Change | Stalled shards | Refused | `unknown` | False takeovers | Satellite p99 after 30 s |
| --- | --- | --- | --- | --- | --- |
| `55e3253` with `Tier3DelayOn=1000` | 77 | 13.3% | 7.8% | 46 | 4.16 s |
| HTTP and fan-out at nice 5 | 62 | 8.2% | 1.2% | 23 | 1.38 s |
| C1 at nice 0, C2 at 10 and HTTP at 3; the default `Tier3DelayOn` | 57 | 6.0% | 0.8% | 9 | 1.29 s |
| BoringSSL in posts and lab; less inlining in the lab; HTTP at 5, fan-out at 0 | 40 | 4.9% | 0.8% | 29 | 1.30 s |
| Lower C1 thresholds (`18d9d3f`), with the heap options rejected below | 39 | 4.6% | 0.4% | 18 | 1.29 s |

Side by side, the lower C1 thresholds saved 11% of the HTTP threads' first minute and 7% of the protocol thread's. BoringSSL, rejected above for
its gain in the steady state, is now chosen for the start; its gain was not separated. The JVM has one priority for both compilers, so the post
runs `renice`.

The start still fails on 16 cores. Five low-delay posts hold most roles and need more than their 0.7 core, while the others spend their
equal shares on about 10 s of C2 each. A synthetic warm-up was not built.

| Rejected, side by side in `brigade` | Cores in the first 65 s (0.52) | Cores afterwards (0.29) |
| --- | --- | --- |
| C1 only | 0.37 | 0.42 |
| Ten times the C2 thresholds | 0.49 | 0.33 |
| Fewer type profiles, and no on-stack replacement | 0.52 | 0.29 |
| Serial collector: 60 to 90 MiB less, but full collections of 150 ms that grow with the picture | 0.50 | 0.28 |

The parallel collector had a full collection of 505 ms.

## A relay's memory

A relay with a mirror has 125 MiB live, and a post without either 77. About 175 MiB are outside the heap. Side by side on the relays of one
`brigade` run at `11a576c`, whose numbers of streams and mirrors differ; each row adds to the one before it:

| Options | Peak resident, MiB | Collection pauses, cores |
| --- | --- | --- |
| Those chosen above; this post also had a profiler, which takes about 30 MiB | 487 | 0.016 |
| No expansion for pause time; trimming of the native heap | 462 | 0.015 |
| A young generation of at least 56 MiB instead of 96 | 426, 447 | 0.020, 0.016 |
| **Chosen:** regions of 1 MiB, and a reserve of 5% | 403, 401 | 0.021, 0.020 |

The options keep an expansion of 1% for a growing picture. Neither that value nor a division was measured. A young generation of 20 to 30% of
the heap with a fixed marking threshold of 60% was rejected: the busiest posts of `field` then marked continuously, for up to 0.085 core.

## The regression of 0.4.0

Problem: the worst `brigade` post rose from 0.53-0.62 to 0.66-0.82 core, and from 458-478 to 532-733 MiB. Four satellite posts and a radio
carried the whole load on four cores, so each was a member of six times as many tracks as in a brigade. Shares of a satellite post's 0.54 to 0.69 core:

| Part | Share | Cause |
| --- | --- | --- |
| Collector | 22% | G1 marked every 6 s. Its young generation takes all free space, so its adaptive threshold was always exceeded. |
| Relay and mirror | 7% on average; 0.09 and 0.07 core where they run | The full codec model |
| History | 5% | Cache misses in 256 encoders |
| Encoding `LOG_BATCH` | 4%, and a fifth of the allocation | Each move was written with all of its facts. |
| Syncs | 6% | Two per batch. A bare one took 175 µs on that disk, so this is the floor; `O_DIRECT` saved a quarter in a C loop. |

`RecordCodec` and polling were suspects, but neither is visible: in the full-scale simulator, all polls are about a tenth of the protocol's time.
A walk of the heap found 160 to 190 MB live. The history's encoders had 40 MB, not 26. Attributes with their facts take 470 bytes in 13 objects
per track, or 28 MB, and a standby and a mirror each held another copy.

| Change | Its own gain, from one run each |
| --- | --- |
| `HeapSizer` starts a marking after 24 MB or a quarter of the live data has been promoted | Marking fell from 0.070-0.130 to 0-0.079 core, and at the radio from 0.041 to 0 in that window. It runs every 14 to 23 s. |
| A move is stored without attributes | Allocation fell from 63-87 to 44-67 MB/s, and the log thread from 0.039 to 0.031 core. |
| A mirror takes the replica's equal attributes | The largest live heap fell from 237 to 217 MB; the posts' roles differed between the runs. |
| The history sorts by numeric keys | 0.002 core; the misses remain |
| The replica and the fan-out cache what they read from a moved track's attributes | Not measured; those reads were 4.6% of the protocol's time and a quarter of the fan-out's. |
| The first four together | The worst post fell from 0.65 to 0.58 core. Its resident memory stayed at 655 MiB. |

The profile is now flat, and mostly cache misses. What remains, by estimate:

- 64 history buckets would save 25 MB, but a track's hour would take four times as long to decode.
- The facts of a track with one source could be 80 bytes instead of 290, with half of the objects to mark.
- A mirror cannot decode lazily without a new 6 MB snapshot, because the codec's state depends on every frame.
- An owner's own reports are encoded and decoded as if they were forwarded.

**These gains did not show at full scale.** In `brigade` with 40 s of warm-up and 60 s, the worst post used 0.83 to 0.87 core and 644 to 663 MiB,
against 0.66 to 0.69 and 431 to 511 for 0.3.0. That is the same ratio of processor time as before. Merges and federation arrived in between, and
that post was not profiled; in so short a run it is probably the restarted one, whose time is mostly compilation.

## The heap's feedback, and what is fixed

Problem: resident memory was three times the live heap. G1 applies `MinHeapFreeRatio` to all used space at the end of a marking, and that includes the
young generation, which has taken all free space. Each marking could therefore grow the heap, and make the young generation larger for the next.

Four posts with 28,000 or 60,000 tracks, one run each:

| Change | Its own gain |
| --- | --- |
| The heap grows only while the young generation lacks its size; a full collection ends the warm-up | The heap's peak fell from 333 to 231 MiB. |
| One code heap instead of three, so that C2's code reuses the space of C1's | 17 MiB resident, side by side |
| A tenuring threshold of 4, with larger survivor spaces | Side by side, 0.5 MB instead of 2 MB is promoted per collection, with equal pauses. So markings are a quarter as frequent. |
| One collector thread | Pauses of 23 ms instead of 14 ms, for 0.003 core. Rejected. |
| One timer for all pending requests, in place of two per request | That thread woke 87 times a second, for 0.005 core. |

About 190 MiB lie outside the heap: 46 of metaspace, of which 1,750 lambdas are the largest group; 30 to 43 of code; 40 of G1's tables and remembered sets; 32 of
the JVM's own files; and 40 of symbols, Netty's buffers and fragments. With a young generation of 64 MiB and 24 MiB of garbage, 320 MiB leave 42 MiB for
live data. The serial collector would save about 70 MiB, and its full collections remain too long.

The protocol thread of a plain post spent 0.05 of its 0.21 core on polls, in a dozen places of under 0.007 each. The rest is per datagram, message
and update. A period of 8 ms would save 0.03 core and add about 16 ms to a report, by calculation; the p99 has no such room, so only a post under pressure
lengthens it. The log's two syncs per batch are the floor of its 0.025 to 0.035 core. One HTTP loop would save 0.008.

## What a brigade's worst post consists of

Problem: the worst post had 0.66 core and 547 MiB at `aa692d20`, against 0.48 to 0.51 and 438 to 488 for 0.3.0, and targets of 0.25 and 320. The cores are from
per-thread counters and profiles of two full-size runs, before and after the changes below, on different hosts.

| Part | Cores before | After |
| --- | --- | --- |
| Protocol thread of a post without a stream or a mirror | 0.28 | 0.23, by subtracting a mirror |
| HTTP; log; collector; compilers; fan-out; history | 0.064; 0.042; 0.03; 0.03; 0.028; 0.021 | 0.056; 0.025; 0.03; 0.03; 0.019; 0.014 |
| Each stream with its previews; each mirror | 0.145; 0.047 | About 0.12; not profiled |
| **The busiest relay** | **0.83**, with two streams and a mirror | **0.61**, with one of each |
| A restarted post, in its first 48 s | 1.06, of which 0.44 is compilation | |

With three peers, a post's protocol thread takes 0.16 core for the same 20,000 reports/s, although it is a member of three quarters of the shards. So the rest is per peer:
every post gets an entry and two notices for each of about 2,000 batches a second. Fewer batches would add their wait to the main number.

| Memory of a relay under the field load | MiB |
| --- | --- |
| Live heap: the stream 27, logs and their decoders 22, fan-out with the shared attributes 35, history 26, replica 21, own shards 8, class loaders and static data 16 | 158 |
| Garbage until the next marking, the young generation, and room for copies | 80 to 150 |
| Native heap 50, metaspace 41, code 37, G1's tables 22, the JVM's files 26, the rest 20 | 195 |

| Change | Its own gain |
| --- | --- |
| [Each relay has one stream and one mirror](placement.md#the-radios-first-relays) | 0.07 core and a stream's memory at the worst post |
| [Syncs follow the iterations](storage.md#cost-of-fsync), 10 ms apart | The log thread fell from 0.042 to 0.025 core, of which about a third is the host. |
| Only shards with a role, and only previews with a change, are polled; no streams for a grant's ids; cheaper searches in a log | 3.5% of the protocol's time in the simulator |
| Polled files are encoded only after a change | About 0.003 core, from the profile |
| A young generation of 44 MiB instead of 56, with 2% of waste instead of 5% | 8 MiB, side by side |
| A marking after a fifth of the live data instead of a quarter; the fan-out's arrays grow by an eighth | 7 and 3 MiB, by calculation |
| Four mixed pauses of up to 8% of the heap. With two of 30%, each marking grew a relay's heap by 6 to 17 MiB for the copies. | 15 MiB and a longest pause of 34 ms instead of 55, for 0.01 core more |
| The warm-up's collection waits for its threads. A quarter to four fifths of the posts had kept 67 MiB of garbage, and the heap for it. | 55 MiB when the load starts, in 24 of 24 posts |
| Soft references expire after a minute | 4 MiB, mostly the manifest of a signed JAR |

Rejected, each side by side in one run:

| Option | Result |
| --- | --- |
| Default C2 thresholds; or less inlining and fewer loop passes | 0.02 and 0.03 core less in a post's first minute, and up to 0.01 more afterwards |
| Default inlining or loop optimizations for the full codec model | At most 9% of its time, which is the noise |
| A tenuring threshold of 12 with two collector threads | The same memory, and 44% more time in pauses |
| A young generation of 32 MiB, Netty's unpooled allocator and an unrelocated class archive | 4 MiB together |

**What stands in the way.** A relay's stream and mirror take 0.17 core, of which 0.09 is the full model's arithmetic; without both, a post takes less than the worst one of 0.3.0. A restarted
post compiles for 25 s or more, which alone is 0.26 core in a run of 120 s. An archive of classes might save 5 s of that, but JDK 17 accepts one only at the path where it was made.
The memory outside the heap and the live data exceed 320 MiB before any room for the collector.
