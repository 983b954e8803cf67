# A post that reaches only radios keeps shards that the fast posts cannot use

K30 and K29. Found by the project's own fault tests. Open.

**How it shows.** Where the radios are a quorum, a radio that is cut off from the fast posts takes over the shards whose standby
it is. The fast posts then refuse those shards' reports for as long as the fault lasts. Likewise, a radio keeps a standby that
reaches only radios unless that is its relay, and its updates are not shown (K29).

**Cause.** The radio's vote passes among the radios. Beacons keep it reachable for all, so no plan moves the shard back.
`LinkLayer.selectIntermediate` does not route through a radio while another fast post exists, so the reports have no path.

**Attempts.** The failure was traced to that cause. A route through radios was not tried, because a fast post in the same fault
would then send its whole load through them. K29 was not reproduced: in six simulated starts, every radio's standby was its relay.

**Test.** `StallLimitTest.radioReachesOnlyRadios`, an expected failure. It runs liveness seed 8194, and then the same fault with
eight seeds, of which seven stall for all 20 s.
