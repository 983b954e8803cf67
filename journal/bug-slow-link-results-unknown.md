# Reports on a link that has become slow end as unknown

K36 and K74. Found by the project's own fault tests. Open.

**How it shows.** After an uplink falls to 500 kbit/s under 20,000 reports a second, 23,000 end `unknown`. On a slow link with a round
trip of 1.2 s, 5 to 9% keep ending `unknown`.

**Cause.** The first evidence of the fall arrives after about 1.1 s. By then 23,000 reports have left, so they cannot be refused. At
100 bits each or more, they need at least 4.6 s of the whole link, and their deadline is 4.5 s. A forwarded report on the long path
needs three round trips, or 3.6 of its 4.5 s, so one lost datagram exceeds its deadline.

**Attempts.** [The collapse of the rate estimate](bug-uplink-estimate-collapses.md) is fixed, which saves ten times as many reports
but leaves the unknown ones. Repairs from idle capacity did not help, because the link has none.

**Test.** `OverloadTest.fallOfAFullUplinkLeavesNoResultUnknown` is an expected failure.
`DegradedLinksTest.overloadedSlowLinkAcceptsOrRefusesNearlyEveryReport` passes since the changes below and a later one to repairs.

## Straight to the owner

A post whose link falls now [gives up its home shards](bug-link-rate-fall.md#giving-up-every-role), so more of its reports took those three round trips.
Where they leave no time for a retransmission, it now bypasses its relay: for its home shards, and for all if it has at most six peers.
These are four geostationary posts, 30 s after the fall, with consecutive seeds from 1. The builds differ in other changes too.

| Requests go | Accepted at 4,000 reports/s | `unknown` at 10,000 reports/s, with 2% loss |
| --- | --- | --- |
| Through the relay | Not measured | 13, 27, 7, 17% |
| Directly for the home shards, and refusals come 300 ms earlier | 90, 90, 100% | 23, 10, 7, 20% |
| The same, with repairs on the degraded uplink (not kept) | 93, 95, 96% | Not measured |
| Directly for all shards (the product) | 99, 99, 100% | 2, 18, 1, 11% |

Under that overload, two seeds are worse than the 5 to 9% from before replica groups. Their cause was not traced.

**The return of a home shard.** A handoff to a geostationary post whose 256 kbit/s are full costs about 1,800 `unknown` results, of 2,500 reports a second. Its requests reach the old
owner after that has stopped, and return too late for a save at the new one. `DegradedLinksTest.overloadedSlowLinkAcceptsOrRefusesNearlyEveryReport` failed when one lost datagram moved
that handoff into its window. Its bound is unchanged, but its window now begins 5 s after both home shards have returned, which takes 28 to 34 s. A second test measures the 5 s from the first of those grants, and is an expected failure.
The same trace showed a planned copy that was abandoned after 3 s without an acknowledgement, and repeated as a whole. Its timeout is now 6 s.

## Admission by the uplink's backlog

This attempt was not kept. It refused requests, local ones too, while the uplink had over 150 ms queued, and subtracted the standby's round trip from a local deadline.
In four simulated seeds, 15 to 27% of the reports around a home shard's return ended `unknown`, against 19 to 25% without it. The traces show why admission cannot help:

- After two losses on a path of 1.2 s, later segments wait for the retransmission, and answers take 4.6 to 6 s. A degraded uplink sends no repairs.
- Answers wait behind the shard's copy, which has the higher priority.
- The new owner starts its epoch with 130 to 186 kbit/s to two standbys.

The next thing to try is to keep a home shard away from a post whose uplink is full.
