# The order of requests

Until 0.2.0 only positions, amendments and drops were ordered by time. Eleven bugs followed from that, and each has a
file `bug-*.md` here. `docs/tracks.md` states the rule.

## Decisions

- **An ordinary report stores no further time.** The codec sends a track's attributes only when they change, so a time for
  each value would cost more than the position. `RequestTimes` holds one time for each rare kind of request instead.
- **A withdrawal has no operation id.** Its time makes it idempotent, so sensors' withdrawals do not fill the table of keys.
- **A sensor's request that changes nothing makes no version.** That covers a repeated name of a feed, a coarse report with
  the same description, and a withdrawal from before the position. The owner keeps their times only in memory. After a
  takeover an earlier request can therefore still apply, but it never reverses a saved one.
- **A removal of what is already removed makes a version,** because a request between the two removals must lose.

## Cost

`./trackpicture benchmark-codec` gives the same figures as 0.2.0 for the brigade load at the standard precision: 9.72 bits
per update in a relay's steady stream to a radio, 18.81 in the shard logs, and 74.38 per track in a snapshot. That load has
only reports. The other requests cost more. These are the bits per version in one frame of 1,000 tracks, each with its
first such request at a random time:

| Request | Without the stored times and ids | With them |
| --- | --- | --- |
| Amendment | 185 | 460 |
| Drop | 185 | 564 |
| Manual entry | 24 | 380 |
| Name without a key | 9 | 278 |
| Stale mark | under 1 | 84 |

On the field load the relay's steady stream rose from 10.50 to 11.54 bits. All of that is in the position, which the
stored times do not affect.

A drop that 0.1.0 stored, and a withdrawal that 0.2.0 stored, have no time, so a late report can still reverse them.

## Tests

`RequestOrderPropertyTest` delivers 9,000 seeded histories of ten kinds of request in random orders, with repetitions and
changes of owner. The simulator's workload sends the same kinds, a third of them late. `LaterRequestNeverReversed` checks
their results without reading the stored times.
It found an error in the first version: a removal by another clock replaced the stored time of a sensor's own, and that
sensor's earlier alert then passed within the tolerance. `otherRemovals` keeps such times.
