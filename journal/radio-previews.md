# States ahead of their commit

## Problem

A radio's submit-to-shown p99 under `brigade` was 2.39 s, against 2.05 s for 0.3.0, a target of 1.7 s and a floor of 1.08 s.
[Earlier work](radio-room.md) found that repairs need a sixth more capacity than the link has, and did not build this design.

## Method

`StreamLagBenchmark SCENARIO SEED` runs the scenario's load, filters and links through a real relay and radio in simulated time. The other posts
are a model of delays, which loses a post with many roles. A run takes 75 s of processor time. It counts the 2% of datagrams that the radio's link
loses, so its bits are 0.25 above the lab's. Without a change it gave a steady p99 of 1.85 and 1.91 s, as the real run's seconds without a fault did.
Each figure below is one deterministic run of seed 1, unless two are given.

## Where the bits go

Bytes per second at one radio. The messages were counted in a simulated cluster with the radio's own load.

| Part | Bytes | Bits per update |
| --- | --- | --- |
| Position, altitude, speed and course of 17,100 states | 16,500 | 6.7 |
| Which tracks have changed, their versions and times | 9,400 | 3.8 |
| New tracks; frame headers, positions and releases | 110; 400 | 0.2 |
| Ethernet to encryption; link headers and acknowledgements, in 25 datagrams | 1,630; 390 | 0.8 |
| Results of the radio's own reports | 680 | 0.3 |
| Notices of two standbys; the second one's datagrams; digests and role answers | 470; 190; 40 | 0.3 |

Since 0.3.0, the second standby has added 420 bytes, or a quarter of the spare capacity. The real run's slowest 1% were the 8 s after the kill, in which that spare capacity drained the backlog.

## Where the time goes

Milliseconds for a forwarded report, which a third are.

| Stage | Before | With previews |
| --- | --- | --- |
| Submission to the owner's batch | 370 | 370 |
| To the relay | 660, through the standbys | 320, directly |
| Wait for the sweep | 0 to 250 | 0 to 280 |
| Radio hop | 220 | 220 |
| Then | A stall of up to 455 for a quarter of the frames | The release, about 430 after the frame, for all |

The wait for the commit and the stall after a loss now overlap. Only a loss of the retransmission still shows.

## Design

- The relay decodes unsaved entries with a second reader, and a sweep takes a track's newest state, saved or not. The replica never has a preview.
- A frame states the oldest observation time among its previews. The radio holds all states from that time on, which costs one byte and no flag per state.
  Positions and as-of times wait behind them.
- A release names a frame count and a lower one for each shard that is late, so a takeover delays no other shard. It is an unordered chunk of the picture's segments. In the
  ordered stream it would suffer the same stall, and a datagram of its own would cost 2.4% of the link.
- A preview that a new epoch omits, or that is unsaved after 3 s, makes the radio subscribe to that shard again. That needs no rollback of the dictionary.
- A backup that continues a stream checks every state of the dictionary against its own saved states before it releases anything of that shard.
- Only a busy stream that is less than 1.2 s behind takes previews, and only where they lead the commit by 150 ms. `field` has none, because its standbys are near.

## Each change

| Change, added to those above | Steady p99 | Over 1.7 s in the 15 s after the loss | Bits |
| --- | --- | --- | --- |
| Before; other traffic of 1,800 bytes | 1.85 s | 16.9% | 12.60 |
| Previews, with sweeps of 600 and 300 ms | 1.71 s | 7.5% | 12.54 |
| Sweeps of 550 and 275 ms; a release in each datagram; a shard is late after 70 instead of 110 ms | 1.67 s | 5.8% | 12.55 |
| One sweep for narrow and wide filters while all tracks are watched (-0.12 bits by itself); the measured other traffic of 1,450 bytes | 1.65, 1.69 s | 4.4, 5.6% | 12.37, 12.41 |

Sweeps of 600 and 300 ms then give 1.69 s and 12.31 bits. The stated lag rises from 0.9 to 1.3 s, because as-of times wait for releases.

| `brigade-radar`, saved to shown | p50 from submission | p99 |
| --- | --- | --- |
| Before | 2.8 s | 6.32 s |
| One sweep for home and forwarded shards under an overload | 2.6 s | 5.99 s |
| Also every change waits equally long, and the frame's clock is set back by that wait (chosen above a load of 1.6) | 3.3 s | 5.71 s |

The last rule made `field-no-accuracy`, at a load of 1.1, worse: 3.55 against 3.17 s.

## What failed, or was not built

- **Each retransmission twice:** 1.83 against 1.71 s. The link has no room for it.
- **Oldest change first in a temporary backlog.** A sweep's longest wait is twice that of a queue with the same backlog, so I expected a large gain. After a pause of 2.5 s under
  `field`, the longest lag fell only from 6.0 to 5.5 s, the share over 1.7 s rose from 24 to 35%, and the brigade's first load ended 9 s later. The codec pays for the skipped changes.
- **Batches of 200 ms at a radio owner** would save 0.09 bits. A post whose link had fallen to 256 kbit/s then saved 92% of its reports instead of over 95%.
- **A release by observation time,** in place of whole frames, would lower the median by about 0.15 s. By calculation it gains at most 0.05 s of p99, because a frequent track's
  compacted versions still wait for the commit of the newest.
- **Fresh changes before a backlog** would make fewer updates late, but those by a whole report period, which `relay-loss` forbids.
- **Leaving late shards out of a release.** A shard that was always late, because a link's delay was measured too low, was then never released: 2.98 s in
  `busyRadioLosesDatagrams`. Lateness now follows each shard's measured time to commit.
- **Wrong guess:** I expected longer sweeps, which previews allow, to save 0.5 bits. The frequent tracks limit them to 0.6 s, and the releases cost what that saves.

## Full size

The question for the runs: do previews bring `brigade` to 1.7 s with real jitter and processor load, and which backlogs remain under `field`?
