# A majority of fast clocks at a cold start expires tracks (the rest of K6)

**Found by** the work on steps of cluster time.

**How it showed.** If all posts restart and most clocks are ahead by more than a track's lifetime, the track expires.

**Cause.** No monotonic clock spans the outage, so wrong clocks cannot be told from a long outage.

**Fix.** None yet. Giving every stored track a whole lifetime after a cold start would avoid the loss, and would keep
tracks that have really expired for that long.

**Test.** `WrongClocksTest.fastMajorityAtAColdStartExpiresNothing`, which is expected to fail.

**Cost.** None.
