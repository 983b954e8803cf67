# A flapping post stalls a shard for over 5 s

**Found by** the simulator.

**How it showed.** In liveness seed 8183, the only failure of 8170 to 8219, a takeover is decided 5.1 s after the fault.

**Cause.** Not yet examined. The seed passed before the latest changes to takeovers and links.

**Fix.** None yet.

**Test.** `StallLimitTest.postFlaps`, which is expected to fail. A change of the protocol shifts the seed, so examine it
first.

**Cost.** None.
