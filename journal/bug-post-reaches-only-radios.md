# A post that reaches only radios keeps shards that the fast posts cannot use

K30 and K29. Found by the project's own fault tests. Fixed.

**How it shows.** Where the radios are a quorum, a radio that is cut off from the fast posts takes over the shards whose standby
it is. The fast posts then refuse those shards' reports for as long as the fault lasts. Likewise, a radio keeps a standby that
reaches only radios unless that is its relay, and its updates are not shown (K29).

**Cause.** The radio could not tell its own fault from the loss of all fast posts, so it proposed, and its vote passed among the
radios. Beacons kept it reachable for all, so no plan moved the shard back, and the reports had no path.

**Fix.** A radio's beacon tells other radios whether it still hears its relay. A radio that gets such a beacon judges itself by its
paths to the fast posts, as a fast post does. It then defers to its partners, and announces that it is impaired. A route through
radios was not needed. K29 was not reproduced: in six simulated starts, every radio's standby was its relay.

**Test.** `StallLimitTest.radioReachesOnlyRadios` runs liveness seed 8194, and the same fault with eight seeds. With 16 seeds, the
simulated stall fell from all 20 s to at most 3.3 s, and to 4.5 s over geostationary links.

**Cost.** One byte in a beacon.
