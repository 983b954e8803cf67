# Fan-out to consoles

Problem: 300 consoles at 20,000 updates/s are 6 million filter checks and about 360 MB of NDJSON a second. The
protocol thread must not wait for any of it, and a frozen console must cost bounded memory. Costs below are
calculated unless they say measured; only the chosen options were built.

## Threads

| Option | Cost | Verdict |
| --- | --- | --- |
| One reader of a broadcast ring per event loop | A picture and an encoding per loop; a lapped reader must diff its whole picture | Rejected |
| One fan-out thread, with socket writes on the event loops | One more copy and one more wake-up per cycle | Chosen |

The protocol thread does one ring store per update. When the ring is full, it writes the track's newest state to an
overflow map, so it never waits and loses no state. Measured with no console at 20,000 updates/s: the fan-out thread
uses 0.02 core.

## What a console holds

| Option | Memory for 300 consoles and 60,000 tracks | Verdict |
| --- | --- | --- |
| The last sent version of every track | 144 MB | Rejected |
| One bit per track, and a version only for dirty tracks | 2.3 MB while consoles keep up; about 0.5 MB per frozen unfiltered console | Chosen |

A console that keeps up holds the picture's version by invariant. The first picture, a change of filter and
`GET /v1/tracks` are the same resumable scan, sent in blocks between live cycles. Changes during a scan enter
the dirty set, so nothing but first versions precedes `synced`.

## Encoding

JSON is written straight from the integer units with a table of four-digit groups, once per live update and format.
Caching each track's bytes for snapshots was rejected: it costs 17 MB, and `age_ms` changes anyway.

The WebSocket format has fixed-width fields: 33 bytes for a move, against 285 measured for NDJSON. Varint deltas would
need about 10 bytes, but consoles share a LAN with their post, and fixed fields decode with one `DataView` read each.

## Input

Measured on the event loops at 20,000 reports/s, parsing and results included: NDJSON 0.09 core, JSON array 0.08,
CSV 0.13. Regular expressions for decimal marks dominate the CSV profile. They stayed, since CSV is not the live path.

A wrong reading: one CSV run showed 2 cores and a 3.4 s maximum. A flight recording was started on the post during
that run, and runs without one show neither.

## Cycle length

Every cycle costs one socket write per console. Measured with the `fanout` scenario at scale 0.25, one run each:

| Cycle | Saved-to-shown p50 / p99 | Post CPU | Event loops | Fan-out thread | Machine's load average |
| --- | --- | --- | --- | --- | --- |
| 10 ms (chosen) | 12 / 24 ms | 0.86 core | 0.46 | 0.15 | 41 |
| 20 ms | 25 / 66 ms | 0.61 core | 0.25 | 0.09 | 100 |

The second run shared the machine with far more load, so its p99 is not comparable. 10 ms stays on loopback because it met
both targets.

On a brigade's satellite post, the writes to 13 consoles were half of the event loops' time. The cycle is now a twentieth of the
median round trip, from 10 to 30 ms. Side by side in one brigade run (60 s of warm-up, then 45 s; two posts per row):

| Cycle | Event loops, cores | Fan-out thread | Their wake-ups per second |
| --- | --- | --- | --- |
| 10 ms | 0.110-0.114 | 0.037-0.038 | 525 |
| 30 ms | 0.076-0.080 | 0.023-0.024 | 260 |

By calculation it adds 10 ms on average to a path of 700 ms. The worst post's submit-to-shown p99 was 1.26 s in that run.

## A flat picture

Problem: the fan-out thread took 0.068 core on a brigade's satellite post, or 3.4 microseconds per update. The profile showed cache
misses, not instructions: the id lookup (28%), the consoles' bit sets (15%) and the previous state (6%). The picture also kept every
`TrackState` alive until its track's next update, so each young collection copied it.

- A state is now a row of six `long` values, and the hash table holds the hash beside the slot.
- Two short loops load the rows of 512 updates before any is applied, so the misses overlap.
- A filter is one branch-free loop over the previous and the new positions of the batch. A console that keeps up shows a track
  exactly if the previous state matched, so its bit set is touched only when a track enters or leaves.

The three were measured only together: 0.068 to 0.037 core at the same 10 ms cycle, in two brigade runs. With 600,000 tracks,
200,000 updates a second and 31 consoles, the thread takes 0.13 to 0.15 core.

## A cycle of 50 ms

A restarted post missed its CPU target by up to 0.02 core, and the latency targets had 70 ms of room. The cycle is now a twelfth of
the round trip, up to 50 ms. Fifteen satellite posts side by side, three per row, over their first 116 s:

| Cycle | Event loops, s | Fan-out thread, s | Cores after the warm-up | Saved-to-shown p99, ms | Submit-to-shown p99, ms |
| --- | --- | --- | --- | --- | --- |
| 30 ms | 9.9-10.1 | 2.3-2.4 | 0.298 | 380-386 | 1,068-1,069 |
| 50 ms (chosen) | 8.8-9.0 | 1.9-2.0 | 0.279-0.288 | 393-396 | 1,082-1,083 |

A radio's cycle rises from about 17 to 29 ms. That was not measured.

## Many consoles at once

Problem: 300 consoles took 24 to 32 s to sync 600,000 tracks on a quiet machine. Each read all slots and encoded its own tracks: 180
million reads and 36 million encodings. `SharedScan` has one cursor for all of them. It loads 512 slots into a `StepBatch`, so a
block gets the live path's vectorized filters and its one encoding per format. A console keeps a bit per block that it still lacks.

Two options were rejected without being built. A cache of encoded blocks misses as soon as consoles drift apart. Serving the last
console first lets new connections starve the others.

`lab benchmark-api --tracks 600000`. The first row is three runs on a quiet machine, and each other row one run on a shared one.

| State | Until all are synced | Report results meanwhile, median / maximum | Heap at the end |
| --- | --- | --- | --- |
| Start | 24-32 s | 34-36 / 214 ms | |
| Shared scan | 14.8 s | 48 / 1,131 ms | |
| The same, with a pre-touched heap and shorter mixed collections | 17.1 s | 855 / 4,437 ms; 5% not accepted | 1,920 MiB |
| Also compact dirty sets and `MinHeapFreeRatio=15` | 9.6 s | 213 / 1,129 ms | 792 MiB |

The third row showed that the dirty sets' hash tables added 700 MiB during the scan, and that each growth of the heap paused the
post for 0.6 s or more. A dirty set now keeps versions in one small array per 64 slots. The last two changes were measured only together.

The post now sends 1.1 GB/s with 3.1 cores. Reports wait longer meanwhile, probably because they share the event loops with those writes.
A single read takes as long as before: 263 to 302 ms as JSON, and 185 ms as WebSocket records against 120 to 149 on the quiet machine.

## A cycle that follows the frames

A radio gets a frame about every 37 ms, and its cycle of 29 ms added 15 ms to each on average. After a cycle without a step, the end of the protocol's iteration now
starts the next one at once. That needs no additional write. The gain is calculated, and too small for a full-size run to show. At fast posts no cycle is empty.
