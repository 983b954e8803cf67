# An identity was lost with a position that was not the latest (K25)

**Found by** the review of known bugs, and by the second independent test of the clients and connectors.

**How it showed.** The second of two reports within 100 ms was `superseded`, with its change to `hostile`. So was every
report of a sensor with 2 s of latency while a faster one reported the track.

**Cause.** A description was ordered by the track's position, whose time is rounded and can be another source's.

**Fix.** A report with an identity carries its exact millisecond. `SourceTimes` remembers each source's latest report. A
later one applies its description, and is `saved` with `position_applied: false` if that changes the track.

**Options.** Ordering one time unit by arrival would let a retry reverse the later report. Applying every source's late
description would merge the echoes of TAK gateways, with their generic types and operators' values. A report that can be
such an echo therefore counts only if its source has set a value.

**What remains.** A track has one position per time unit. A new owner [can lack the
times](bug-slower-identity-after-takeover.md).

**Test.** `OvertakenReportsTest`.

**Cost.** One byte per forwarded report with an identity, and one small map per track at its owner.
