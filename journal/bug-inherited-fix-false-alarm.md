# The simulator did not know that a merge can give an alert a position

**Found by** seed 13461 of the simulator, at `46aae50f`.

**How it showed.** After a forced recovery, a track that an alert without a fix had created got the position of an earlier report,
whose result had been `unknown`. It kept the alert's time, so `OnlyAcceptedRequestsApplied` found no request with that observation.

**Cause.** `GenerationMerge.inheritFix` does that on purpose, because an observation time must not decrease.

**Fix.** In a later generation, the invariant accepts an observation whose time is that of an accepted alert without a fix, and whose
coordinates are those of an accepted report of the same track. The product is unchanged.
