# Merging by motion

## Problem

Sensors that state no common id or address give one object up to four symbols. The target is at most 1.1 symbols per object, with under 0.1% of
symbols holding two objects. The biases (50 to 400 m for each sensor) exceed the spacing of many formations (150 to 1,000 m), so the nearest track
is often the wrong one.

## Design

`server.duplicates` reads a copy of the picture every 3 s on its own thread. It runs only while a client asks for suggestions, and with `auto_merge`
at the owner of the last shard. So it adds nothing to `core`, and nothing to the protocol thread but the merges themselves.

- It keeps 24 positions of each track, and interpolates one trail at the times of the other. That needs no stated velocity.
- It learns the offset between each two sources, as the median over their unambiguous pairs. A pair's cost is its squared distance from that
  offset, plus its squared drift, in standard deviations.
- One source never has two tracks of one object. So a pair waits while a rival fits nearly as well. A replica does not know all of a track's
  sources, so the primary's owner applies that rule again.

## Options

These come from one `Sequencer` with the `multi-sensor` load, 10,000 objects for 360 s. Ten false merges are 0.1%. Without merging by motion
there are about 1.67 symbols per object.

| Rule, each added to the previous | Seed | Symbols per object | False merges |
| --- | --- | --- | --- |
| Cost under 14, 15 s together, no rival | 1 | 1.036 | 73 |
| Tracks that were once clearly apart never merge | 1 | 1.036 | 49 |
| Cost under 6 | 1 | 1.037 | 14 |
| Not chosen: a mean offset with an error under 70 m | 1 | 1.125 | 6 |
| Cost under 3 | 1, 3 | 1.057, 1.057 | 4, 8 |
| Stated courses within 12 degrees, 20 s together | 2, 3 | 1.067, 1.063 | 4, 4 |
| Chosen: cost under 3.5, 24 s together | 3 | 1.061 | 5 |

The wrong guess was that the statistical gate should be wide. A true pair is tested at every scan, so a narrow gate only delays it. What remains
are slow crossings and formations whose members have no common sensor. The owner's rule refused 6 to 18 further false merges in the last two rows.

The `field` load has no duplicates, but is seven times as dense. There the first version learned offsets from coincidences, and was certain of about 27
false pairs at each scan. Two sources whose offsets scatter by over 150 m now never merge automatically, which left none. About 1,150 false
suggestions remain among its 72,000 tracks.

## Cost

A scan of 72,000 tracks took 0.8 to 0.96 s of processor time on an overloaded machine, mostly in cache misses. A search radius for each track and
copies of three attributes reduced it to 0.42 to 0.48 s, which is 0.15 core at one post. A trail takes 288 bytes.
