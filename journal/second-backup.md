# A radio that loses its relay and its backup

## Problem

In `double-loss` at full size, the worst radio's submit-to-shown p99 was 48 s (`221baa6c`, seed 1, 170 s) and 44.7 s (`aa692d20`, 120 s).

The first run's logs and plots show 22 changes of relay, of which about 10 started a new stream. Each of those left its radio 28 to 38 s behind, as a first load
does. One radio started twice in a row, and was 78 s behind. With five line-of-sight posts, two losses take both of a radio's posts only one time in ten. So most of the ten
probably had no ready mirror: its 6 MB came from the relay's full uplink, and every change of relay or of the ranking discarded it.

## Why a new stream is slow

A simulated trace of one radio (10 fast posts, 3 radios, the field load, seed 1; its relay is killed, and the next one 3 s later):

| Seconds after the second loss | What limits the picture | Bits per state |
| --- | --- | --- |
| 0 to 2 | Detection, and the choice of a relay | |
| 2 to 13 | The offers of 60,000 tracks take 1.1 Mbit, behind the radio's own logs and reports | 50 to 90 |
| 13 to 30 | The codec knows no periods or noise, and 28% of the seeds are ids only | 25 to 40 |
| 30 to 40 | The backlog drains | 15 to 25 |

The steady state needs 15 bits. Even a free and exact dictionary would therefore leave a pass of 60,000 states at about 30 bits, which is 9 s of the link. **A radio cannot resume
from an arbitrary post within a few seconds: the predictors are worth more than the states, and only a mirror has them.**

## Options

| Option | Outcome |
| --- | --- |
| Cheaper offers, by agreeing on a time | Not built: it would save at most the 11 s of the offers. |
| Both ends train the codec on the last 20 s of versions | Not built: a radio that is behind lacks most of those versions. |
| The only backup is an idle geostationary post | Not built: every single loss would then lead to a distant relay. |
| Two backups, whose mirrors outlive a change of relay | Chosen |

- A position in the stream is a count and a digest of its records, so a mirror can attach to a later relay. The second backup leaves its last 48 records undecoded,
  because the first can continue without them.
- A new mirror fetches the codec's state from the other backup. The second backup is a distant post, whose uplink is idle. A post fetches one state at a time.
- In a planned change, the old relay ends the stream first. Before, the radio discarded 1.3 s of a geostationary relay's frames, and then got them again.

## Results

The same simulation, one run per row. The first four rows had a second double loss.

| Change, added to those above | Worst radio's saved-to-shown p99 |
| --- | --- |
| `aa692d20` | 22.1 s |
| Two backups | 27.7 s |
| The radio leaves a distant relay once a near mirror is ready. A backup checks only the previews that the radio can hold. The state history discards its oldest states, and not its newest. | 10.4 s |
| `aa692d20`, without the second double loss | 20.7 s |
| `4fb5780e`: the relay ends a planned change, and requests go through the relay of a radio that is behind | 7.9 s |
| With the deferral of overdue changes (`a0178a27`) and shorter answers | 6.1 s |

**Wrong guesses.** I expected the second row to end the problem. But a geostationary relay left the picture 165 instead of 200 kbit/s, because every post sent its requests
directly. It also took previews, and its successor could not verify 30 shards, which were seeded again. The changes of the third row were measured only together.

I also expected the second backup to be the donor. A profile of `relay-loss` showed the new relay spending 0.8 s on that copy, because its first invitation preceded
the other backup's attachment. It now waits up to 2 s.

## Costs

- A relay sends 270 to 360 kbit/s more per radio. That raised a 2 Mbit/s relay's peak from 82 to 99% of its uplink, so a relay below 2,500 kbit/s keeps one mirror.
  Placement does not count the second one.
- Another post decodes the stream, for about 0.05 core and 13 MB. At a tenth of the brigade's load, a post with two mirrors receives 3.3 to 3.4 times the picture bytes of one with none. The
  limit was 2.5 with one mirror.

## What remains

The traced radio loses about 5 s of its link to the two silences, its own votes and its new sessions. A distant relay is not its standby, so two other posts take a tenth of the link until the
near mirror is ready, 24 s later. The loss of all three posts, or a restart, still takes the 30 s above.

## Full size

Each is one run on 32 cores, which should show whether real posts recover as the simulated ones do.

| Scenario | Build, seed, stolen time | Result | Target |
| --- | --- | --- | --- |
| `relay-loss`, its five faults in 150 s | `0c0dc9ec`, 2, 2.5% | Longest saved-to-shown **4.8 s**; a radio's shard stalls for 2.8 s | 3.5 s each |
| `resync-storm`, with a partition of 150 instead of 600 s | `aa692d20`, 1, 5% | Fast posts **6.6 s**; radios 18.8 s; the empty radio 35.4 s | 5, 20 and 40 s |

Neither violated a promise.

**`relay-loss`.** The backups continued after 0.9, 1.1, 1.1, 1.5 and 1.8 s, and the worst second's p99 was 3.1, 3.3, 3.5, 4.2 and 4.2 s. The floor of the pause is 0.85 s, and a full link
multiplies it. Processor time does not explain the slowest: the resumption took 45 ms and its scans 120 ms. In a simulation with 12 fast posts (longest 3.9 s), the slow case was a radio that had just lost a
datagram, so that the backup sent the 8 records behind it again.

**`resync-storm`.** Two of the four cut-off posts were the sources of nearly all their shards, and each sent a snapshot to 12 posts. In a simulation, which took 4.4 s, those two uplinks were
full for 2.6 s. The real ones sent for 5 s, at about half of their rate. The reason for that was not measured; the encoding for each follower runs on the protocol thread.
