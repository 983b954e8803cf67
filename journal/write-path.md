# The write path and a track's memory

## Problem

One owner sequenced about 140,000 reports/s against a target of 350,000, and the worst post had 680 MiB resident against 320.

`OwnerBenchmark` runs five posts on one thread, without sockets or disks, and the first owns 60,000 tracks. At `5296f289` and 200,000
reports/s, a report cost that post 6.5 µs and 2,205 allocated bytes. That is 155,000 reports/s, so the real posts' limit is in `core`.

| Part of the owner's 6.5 µs | µs | Cause |
| --- | --- | --- |
| Ingress, and forwarding to itself | 1.5 | Each own report and result was encoded and decoded. |
| Sequencing | 2.3 | About twelve dependent cache misses per report, and a join for each repeated or late one |
| Encoding and storing the batch | 1.0 | |
| Decoding its own entries, and the replica | 1.3 | |

**The floor is about 1.5 µs.** A report needs about eight cache lines: the log's index, entry and id, three of attributes, the
encoder's record and the replica's entry. Eight overlapping misses take 0.2 µs. The rules take 0.25, the ingress 0.2, the fast codec
model 0.5 and the replica 0.35.

Under `field`, this path is not why five posts spend 0.4 core on the protocol thread. In their profiles at `5296f289`, ingress, forwarding,
sequencing and storing are 12% of that thread, and a relay's encoder and a mirror's decoder 32%.

## Changes

Single runs of `OwnerBenchmark 60000 200000 8 0` on a shared machine. Each row adds to the one before it.

| Change | Owner, µs | Owner, bytes allocated |
| --- | --- | --- |
| `5296f289` | 6.46 | 2,205 |
| Own requests are not encoded; compact attributes; a log holds states in fields; a loop of lookups first | 4.26 | 1,730 |
| The log's lookups in stages, so that the misses overlap; no join for a repeated or late report | 3.50 | 1,204 |
| No state is created for a comparison of times; no temporary array for an ASCII id | 3.54 | 1,035 |

The first row's four changes were measured only together. The profiles put 1.1 µs on the encoding of own requests.

On a quiet machine, three alternating runs gave the owner 3.30, 3.44 and 3.65 µs at `5296f289`, and 2.39, 2.52 and 2.53 µs at `fe81bf82`, which is about 400,000
reports/s without sockets. It allocated 1,218 bytes instead of 2,205, and its live heap fell by 37%. That commit has other changes too: the owner now sends
to the followers, and the standbys differ. The four other posts together took 4.2 µs instead of 3.8, allocated 2,220 bytes instead of 1,737, and held 31% less.
So the allocation per update has not halved. In the same runs, the worst post of `brigade` had 522 to 566 MiB resident instead of 652 to 703.

**Several sources.** Once a second source reported a track, every report took a join, two views and a comparison with the standbys' facts. With three
receivers for each of 10,000 aircraft, the sequencer alone took 12.6 µs and 7.2 KB per report at `5296f289`. A report that repeats its source's description
now becomes a move or a restatement at once, unless some source's claims lapse or return at its time. That takes 3.8 µs and 0.9 KB, most of it cache misses in
the hidden facts. The rule must hold for the facts that the version carries too, because their times of the other sources stand still.

| Memory | Before | After | How |
| --- | --- | --- | --- |
| An ordinary track's attributes and facts | About 580 bytes in 15 objects | 204 in 7 | `StoredFacts` holds one report's facts as its description and time. Tracks share a `Quality` through a small cache, and a description's array ends with its last value. |
| A member's log | Each update left two objects for the old generation. | None | `MutableState` |
| Recent updates, for 5 s | 80 to 160 bytes in objects | 56 in arrays | `StateCopies` |
| A forwarded track, at each end | The last report, replaced by each update | The first report, and the position in fields | |
| The state history, for 20 s | 16 bytes per update | About 10 | Varints, in the form of every other move |

## Real posts

The question for a quiet machine with 32 cores: does one owner save 350,000 reports/s over HTTP, with sockets and syncs, and which thread limits it?

**It does not.** `scenarios/busy-owner.toml` has three posts and 120,000 tracks, of which Kestrel receives seven ninths. It is a standby of the rest. The host of
these runs withheld 22% of the busy processor time. The first two rows ran side by side, each build on half of the cores.

| Load, reports/s | Build | Protocol thread, cores | Collector, cores | Resident, MiB | Failed, with the first load |
| --- | --- | --- | --- | --- | --- |
| 130,000 | `5296f289` | 0.81, 0.79, 0.78 | 0.68, 0.56, 0.48 | 1,332, 1,255, 1,262 | 14%, 0.7%, 2.0% |
| 130,000 | With these changes, and those of the codec and the host | 0.64, 0.69, 0.69 | 0.40, 0.25, 0.19 | 847, 784, 780 | 19%, 0.3%, 0 |
| 130,000 | The same, alone | 0.62 | 0.19 | 813 | 0 |
| 450,000 | The same, alone | 0.54 | 0.28 | 924 | 78% |

At 450,000 the load generator itself fell 20 s behind, so that run shows no limit of the post. At 130,000, a report costs 4.8 µs, which implies 210,000 reports/s,
or 160,000 owned ones. That is three times the floor.

**What stands in the way.** In that thread's profile, lookups in the log are 19%, and the first reads of requests that an HTTP thread has created 7%. Both are
cache misses, although they overlap. The post encodes its entries (8%) and then decodes them again (7%), because the log's decoder must be able to serve a snapshot.
It decodes each entry of a shard that it stands by for twice, once for its log and once for its replica. Without all of these, one thread would reach about 330,000, so the target also
needs the shards to be sequenced on several threads. After this profile, a standby's lookups were staged like an owner's, which saved about 6% of its time in one pair of runs.

## Formats

`PackedCodec` derives a dense form from a record's components, and replaces the hand-written formats of facts, views, requests and shard records.
`RecordCodec` shares its code, and writes the same bytes as before without the library's coded streams, which needed a buffer per nested record.

| | Hand-written | Packed |
| --- | --- | --- |
| Bytes of an ordinary track on disk | 126 | 92 |
| Writing it, on a loaded machine | 1.0 µs | 2.6 µs |
| Reading it | 1.6 µs | 1.7 µs |

A move is not written whole, so that cost falls on checkpoints, new tracks and each track's first update in an epoch. Tagged fields were
rejected for facts: each time would take 7 bytes instead of 1, and hidden facts are on a takeover's path. A restatement and the frequent
results keep their own forms, because the packed one would take 9 bytes instead of 6, and 6 instead of 3.

## What failed

- The first version broke federation. A federate's statement is a tagged record with facts inside, which had been embedded through
  their `writeTo`. Only the tests of federation encode it, and they had not been run.
- With states in fields, the allocation of a standby rose from 441 to 475 bytes per report, because a lookup creates a state. Those objects die young.
- A reflective call without arguments allocated an array, so a checkpoint allocated 1.7 KB per track.

## What the facts did not replace

The facts were expected to make most rules of admission obsolete. They replaced the rules of order, and those were already deleted.
Each remaining class was read against `docs/tracks.md`, and implements a documented rule that the join cannot express: undated copies,
echoes, the reporting source, restorations that must not move a track back, and three released formats.
