# A bearer stayed in use however much it lost

R32. Noted in the [design](bearers.md). Fixed.

**How it showed.** A post whose satellite lost 40% or 60% gave up its roles, but did not take its clean backup.

**Cause.** Only the number of answering peers compared two bearers, and one answer in three probes counts.

**Fix.** A bearer is lossy if most of its paths are: by the session's own measure where heartbeats flow, and by the share of answered probes elsewhere. It is not usable while a later, clean bearer reaches half as many peers.
Loss behind a queue does not count, so a fall of the rate or a busy processor moves nothing.

**Test.** `BearerTest.lossyBearerIsNotUsedUntilItsLossEnds`.

**Cost.** Such a post becomes a radio. Heavy loss on the uplink alone is not measured on a path with heartbeats, and counts only once answers are missing.
