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
  The radio names the shards of which it holds any.
- Only a busy stream that is less than 2 s behind takes previews, and only where they lead the commit by 150 to 450 ms. `field` has none, because its standbys are near.

## Each change

| Change, added to those above | Steady p99 | Over 1.7 s in the 15 s after the loss | Bits |
| --- | --- | --- | --- |
| Before; other traffic of 1,800 bytes | 1.85 s | 16.9% | 12.60 |
| Previews, with sweeps of 600 and 300 ms | 1.71 s | 7.5% | 12.54 |
| Sweeps of 550 and 275 ms; a release in each datagram; a shard is late after 70 instead of 110 ms | 1.67 s | 5.8% | 12.55 |
| One sweep for narrow and wide filters while all tracks are watched (-0.12 bits by itself); the measured other traffic of 1,450 bytes | 1.65, 1.69 s | 4.4, 5.6% | 12.37, 12.41 |

Sweeps of 600 and 300 ms then give 1.69 s and 12.31 bits. The stated lag rises from 0.9 to 1.3 s, because as-of times wait for releases.

The next figures include the later codec.

| `brigade-radar` | p50 from submission | Saved-to-shown p99 |
| --- | --- | --- |
| Before, with the old codec | 2.8 s | 6.32 s |
| One sweep for home and forwarded shards under an overload | 2.6 s | 5.99 s |
| Also every change waits equally long, which replaces the rule for frequent tracks | 3.3 s | 5.71 s |
| Also the codec is told that wait | 3.3 s | 5.46 s; watched 1.51 s |

`field-no-accuracy` has a load of 1.15 and no holding: 2.88 s against 3.17 s before, and 0.74 s for watched tracks.

A sweep's longest wait is about 2.5 times an interruption, because the first pass also carries what arrives meanwhile. After a pause of 2 s and a takeover under `field`,
holding by age lowers the longest lag from 5.25 to 4.37 s. It applies from an age of 3 s, and only if the link carries the lasting load. It is
`experiments/hold-after-a-fault.patch` (base `aa692d20`), because it came too late for the simulator tests to run with it.

`busyRadioLosesDatagrams` failed again with 2.19 s on one seed: repairs that were owed from the first load filled the link, so the rise of the delay lowered the rate. A limit on owed repairs
alone gave 2.10 and 2.49 s on two of eight seeds. With a repair every 180 instead of 250 ms, and no reduction for a constant delay below 95% of a radio's rate, six seeds had 1.18 to 1.85 s.

## What failed, or was not built

- **Each retransmission twice:** 1.83 against 1.71 s. The link has no room for it.
- **Holding in every backlog,** from an age of 0.8 s: the brigade's first load ended 9 s later. Holding by the present load ended it 30 s later, because the codec learns no
  periods from held changes, and that raised the load. Under `field-no-accuracy`, holding from 2.5 s gave 3.51 s.
- **Previews between geostationary posts,** at 60% load: a longest lag of 2.1 to 2.4 s on eight seeds, and a stated lag of 2.2 s throughout.
- **Batches of 200 ms at a radio owner** would save 0.09 bits. A post whose link had fallen to 256 kbit/s then saved 92% of its reports instead of over 95%.
- **A release by observation time,** in place of whole frames, would lower the median by about 0.15 s. By calculation it gains at most 0.05 s of p99, because a frequent track's
  compacted versions still wait for the commit of the newest.
- **Fresh changes before a backlog** would make fewer updates late, but those by a whole report period, which `relay-loss` forbids.
- **Leaving late shards out of a release.** A shard that was always late, because a link's delay was measured too low, was then never released: 2.98 s in
  `busyRadioLosesDatagrams`. Lateness now follows each shard's measured time to commit.
- **Wrong guess:** I expected longer sweeps, which previews allow, to save 0.5 bits. The frequent tracks limit them to 0.6 s, and the releases cost what that saves.

## Tests

Only `PreviewTest` reaches previews, because the random simulator has no busy radio. Its radio has 48 kbit/s. When I raised its load by a sixth, the radio was still 3.7 s behind 15 s
after the loss of two posts, and I replaced that fixed wait by one of at most 30 s more. The two cases with a fenced owner take 15.5 and 17 s of it. That wait has since been [removed](test-review.md#the-last-changes-of-040), and previews have been [checked on real processes](promise-check.md#previews).

## Full size

The question for the runs: do previews bring `brigade` to 1.7 s with real jitter and processor load, and which backlogs remain under `field`? All have seed 7.

| `brigade` | Radio p50; p99 | Saved-to-shown p99 | Bits | Fast p99 | Host |
| --- | --- | --- | --- | --- | --- |
| `5296f289`, 120 s | 1.32; 2.39 s | 1.87 s | 12.40 | 1.19 s | |
| With previews, 120 s | 1.39; **2.14 s** | 1.63 s | 12.11 | 1.32 s | 6% stolen time |
| The same, later | 1.35; 3.08 s | | 12.05 | 1.46 s | 9% stolen, 25% around the kill |
| `5296f289`, 60 s, alternately with the next row | 1.39; 2.87 s | 2.30 s | 12.52 | 1.32 s | Two more runs lacked processor time: 4.84 and 18.9 s |
| `fe81bf82`, three runs | 1.31 to 1.33; **2.11, 1.98, 2.52 s** | 1.57, 1.49, 1.93 s | 12.23 to 12.27 | 1.30 to 1.34 s | |

**1.7 s and 12 bits are missed.** The radio now adds 0.7 to 0.8 s to the fast posts' p99 in three of five runs, against 1.2 s before. The model assumes a fast p99 of 1.08 s, and these runs had
1.3 s, with relays at 0.87 core. A run of 60 or 120 s also weighs the takeover and the end of the first load 5 or 2.5 times as much as the scenario does. The previews took 13% of a relay's protocol thread, of which
a third was polling that has since been reduced.

`field`, 120 s, had a radio p99 of **5.8 s** and 0.94 s for watched tracks, against 3.9 s in one run of `5296f289`. Without a fault the radios had 1.1 s. Two radios lost their relay, were resumed after 1.0
and 1.5 s by one post, and fell 9 s behind; the others peaked at 3 to 6 s. The simulator, at half the rate and without a processor limit, gives 3.9 s, and the rest is not explained. The
named shards came after that run.

After a pause of 600 s under the load of `resync-storm`, the modelled cluster's radio converges in 17.5 s. That scenario was not run at full size.

Under `double-loss`, a radio that loses its relay and its backup is 30 s behind while it seeds a new dictionary, and once 78 s.
