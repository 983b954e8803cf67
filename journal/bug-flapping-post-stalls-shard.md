# A flapping post stalls a shard for over 5 s

**Found by** the simulator.

**How it showed.** In liveness seed 8183, a takeover was decided 5.1 s after the fault. Between geostationary posts, 5
of 12 periods from 750 to 1,025 ms stalled a shard, for up to 6.3 s.

**Cause.** It was a regression of the owner's early prepare phase. At the end of its own outage, the flapping owner
heard a quorum before its standby, and so prepared. That defeated the standby's first ballot. When the standby's second
ballot rejected the owner's, the owner at once prepared again, although it had nothing to propose, and the standby
backed off.

**Fix.** An owner that has just heard no peer waits for two heartbeats before it prepares. A rejected early prepare
phase is suspended until its cause is seen again.

**Test.** `StallLimitTest.ownerHasShortOutages` and `postFlaps`, and
`ProposerTest.rejectedEarlyPreparationWaitsForAProposal`.

**Cost.** In an idle cluster, the early prepare phase can start 150 ms later.
