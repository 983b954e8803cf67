# A site's outage with jams stalled a shard (open)

**Found by** a run of new simulator seeds.

**How it shows.** With `lab simulate --liveness --seed 570291`, a shard saved no report of a healthy post for over 5 s, from 4.2 s after the fault. The other 299 seeds passed.

**Cause.** It is not traced, and no fix was tried.

**Test.** `LivenessTest.everyShardKeepsSavingInASitesOutageWithJams` is expected to fail. It depends on its seed, so a pass after a change of timing proves no fix.
