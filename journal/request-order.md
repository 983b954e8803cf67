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

## Tests

`RequestOrderPropertyTest` delivers 9,000 seeded histories of ten kinds of request in random orders, with repetitions and
changes of owner. The simulator's workload sends the same kinds, a third of them late. `LaterRequestNeverReversed` checks
their results without reading the stored times.
It found an error in the first version: a removal by another clock replaced the stored time of a sensor's own, and that
sensor's earlier alert then passed within the tolerance. `otherRemovals` keeps such times.
