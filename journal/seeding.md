# Seeding the dictionary of a new source

## Problem

A new source sent every track with its id, at 60 to 100 bits instead of about 20, although the subscriber held nearly the
same state. A radio whose relay died was 25 s behind. A new standby pays that for every subscriber, which is about 50 Mbit
of its uplink per post's share of 600,000 tracks.

The codec needs equal states at both ends, and the source has moved on from those that the subscriber holds.

## Options

The figures of the first three are estimates.

| Option | Outcome |
| --- | --- |
| Agree on ids only | saves 40% |
| Send each field modulo a small number, and let the subscriber resolve it | about 40 bits, and a second codec |
| Mirror the relay's frames to a backup relay | the best bits, but a second full-model decoder per radio at all times |
| Keep replaced states, and agree on them | chosen: 16 bytes per update for 20 s, 6 MiB for a brigade |

Two ways to agree were built, because the subscribers differ:

| Subscriber | Agreement | Bits per track | Round trips before the first difference |
| --- | --- | --- | --- |
| a radio, which skips versions | a fingerprint of each held state | 10.5 | 1, while tracks are sent in full |
| a fast post, which has every version | digests of its own history at a past time | up to 1 | none |

Fingerprints would not help a standby: those of 71 subscribers would occupy its downlink for over a second.

## Results

Simulated links, 60,000 tracks, 20,000 reports a second. The relay of one radio among 8 satellite posts is killed.

| Change | Radio's longest saved-to-shown time |
| --- | --- |
| Start | 25.1 s |
| Fingerprints | 13.0 s |
| The same with a console that watches every track, so that tracks are sent in the order of the offers | 11.0, 12.1 s |
| Also a silent relay replaced after 0.7 s instead of 3 s, and a better codec | 8.7, 9.2, 9.4 s |

Of those 9 s, 2 s passed before the change, 2 to 3 s until the seeds flowed, and 5 s for 60,000 tracks at about 20 bits.

The agreement first took two round trips, because the relay named the ambiguous fingerprints before the ends could compare
digests. A lost datagram on any of its four legs stalled all later shards. Now the offer carries the digests, and the relay
tries the combinations of its candidates, so fingerprints can also be 2 bits shorter.

| Change | Radio's longest saved-to-shown time |
| --- | --- |
| Before, with 8 satellite posts and three seeds | 9.2, 9.5, 9.2 s |
| Replacement at the first suspicion, by itself (no watched tracks, one seed) | 10.6 to 11.0 s: no gain, but picture bytes flow sooner |
| One round trip, by itself (5 satellite posts, one seed) | 9.2 to 7.3 s |
| Both | 7.3, 8.0, 6.9 s |

Those runs predate the order of seeded shards; see [relay-change.md](relay-change.md). The floor is about 7 s: up to 1.3 s that an update had already been held, 1 s of detection, and a sweep of 5 s. With 16 satellite posts the radio
also sent its shards twice, first to a standby chosen by a hash and then to its new relay. It now chooses that relay at once.

When one of 16 satellite posts is killed, the picture bytes that a post sends above its steady rate fall from about 440 to
160 kbit with past states (one run each).

## What failed

- The history first allowed a quarter of each page to hold whole states, for steps that are no small difference. A new epoch
  is such a step, so a takeover ended the history of some tracks just when it was needed: 30% were seeded instead of all.
  The limit is now on the whole history.
- For a satellite post whose link falls to 256 kbit/s, past states alone changed nothing, nor did sending them on the control
  channel (34 and 38 s behind). Stale traffic was the cause; see [degraded-links.md](degraded-links.md).

## Seeding from states of any age

With a [mirrored backup](relay-change.md#a-mirrored-backup), seeding is needed only after a restart or the loss of both. It failed just then: a block of 64 needed
every version to be in the relay's history, and a restarted relay has none.

| Option | Outcome |
| --- | --- |
| Fingerprint the id and the attributes; add 5 bits of the version; let the radio check the guesses | chosen. An old track costs about 60 bits for its observation, and a known version about 27 after 20 s |
| Also agree on a coarse position | not built: by estimate 15 bits less, and a wrong cell spoils a block |
| Store the dictionary at the relay | not built: it needs the same relay after the restart |
| Send changed tracks in full while the seed is awaited | built and removed: no gain (10.6 s with and without, after a fall to 256 kbit/s) |

The check costs a second round trip. At a round trip of 1.2 s, the longest delay after a fall to 256 kbit/s rose from 9.7, 9.8 and 9.0 s to 11.1, 11.4 and 10.0 s (seeds 1 to 3). A digest
of the whole shard in the offer skips that round trip when every guess is right: 10.0, 9.8 and 8.6 s.

Since the source now knows what the subscriber holds, it leaves out the tombstones of other tracks, and frames need no index bounds.

Simulated, with 5 satellite posts and one radio at brigade load, seed 1; all lose power for 10 s:

| Build | Radio converges | Its watched tracks, after its relay's |
| --- | --- | --- |
| Before | 36.0 s | 29 s |
| This seeding and the new scheduler | 17.5 s | 10 s |
| Also placement by measurements and the new codec | 22.9 s | 15 s |
| The same on the new seed 101 | 20.7 s | 13 s |

In a trace of the last build, forwarded requests took 50 kbit/s of the radio's downlink during the catch-up. Its watched tracks were current in the replica within about 2 s. A restarted post
shows a shard only when all of it has caught up, so the target of 10 s is missed.

A track that arrives from a log restarts its shard's subscription, because the source would omit its drop. A real run showed that an owner whose link had become slow
still applied its own log, and so never finished an offer. It now takes its own updates from the stream.

After a partition of 10 minutes under the field load, with a post killed 10 s after it healed, the radio of the same cluster converged in 31.3 s with the old codec (seed 1)
and in 21.1 s with the new one (seed 101).

## Catch-up with 24 posts

On real posts, `power-loss` took 57 s at satellite posts and 71 s at radios, with 68 violations. TLS handshakes of reconnecting clients took half of each post's processor time.
Five radios also left their relays, which were still catching up after 15 s, for the one post that had finished, and each move discarded a dictionary. Such a relay is now left
only through a mirror.

A simulated trace showed two more losses. Watched tracks were sent again and again to a radio that showed nothing. And a track that changed between its first state and the last
shard's start was a routine change, so the radio waited for a second sweep. The two fixes were measured together.

| `power-loss`, 24 posts, shortened runs | Outage, s | Satellite, s | Radio, s | Watched tracks after the relay's, s | Violations |
| --- | --- | --- | --- | --- | --- |
| Simulated, seed 1, before these two | 10 | 8.7 | 34.6 | 25 | 0 |
| The same, after | 10 | 8.7 | 22.5 | 14 | 0 |
| Simulated, `12b74cc`, seed 41 | 10 | 7.7 | 17.0 | 8 | 0 |
| Real, `55e3253`, seed 3 | 10 | 57.0 | 71.3 | 24 | 68 |
| Real, also with native TLS, seed 3 | 10 | 24.0 | 34.1 | 14 | 0 |
| Real, `de0293e`, seed 41 | 5 | 28.6 | 28.4 | 4 | 2 |

Seeds 1 and 3 lose power under a minute after the load's start, while the radios still lack part of the first picture. The real posts share 16 cores, and their JVMs need 7 to 9 s to start.
In the last run, two shards first saved about 11 s after their grant, and every post waited for them. The cause is not known, and it also makes the 4 s too low.

About four fifths of the seeds are ids only, because the relay's stored versions differ from the radio's. Showing watched tracks before their shard is complete was not built: a recovering
post would have to accept consoles.

After a partition, the changes of the other side now precede those of the radio's own side. Together with unrelated commits, this took `partition-churn` from 33.6 to 29.9 s (8 satellite posts and 3 radios, simulated, seed 1;
28.9 s on seed 41). Most of that time goes to new tracks at about 100 bits each. `resync-storm`, simulated at full size on seed 41, took 2.1 s at satellite posts, 19.7 s at radios and 30.6 s at
the empty radio.
