# A starting post showed an expired track again (open)

**Found by** seed 24695 of the simulator, at `66290475`. It was not tried on real posts.

**How it showed.** A post that lacked processor time showed a track's expiry just before a power loss of all posts. After the restart
it showed that track again, with its true age.

**Cause.** Its disk lacked the tombstone, and the new generation had collected it. The post released the shard before its clock was
verified, and until then it counts no stored track as expired.

**Why it is open.** Trusting its own clock would bring back [the loss of tracks to a fast one](bug-fast-clocks-at-cold-start.md).
Withholding the shard until the clock is verified would hide all its tracks while the clocks disagree. Neither was built.

**Test.** `SimulationTest.startingPostWithAnUnverifiedClockShowsNoExpiredTrack`, which is expected to fail.
