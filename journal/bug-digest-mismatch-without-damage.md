# A post counts a digest mismatch without a damaged disk

**Found by** the simulator.

**How it showed.** Seed 25,731, the only failure of seeds 20,001 to 28,000, ends with `NoFalseAlarm: p1 has counted
picture_digest_mismatches`.

**Cause.** Not yet examined. Either a replica really differed until the digest repaired it, or the alarm is false.

**Fix.** None yet.

**Test.** `SimulationTest.undamagedReplicaRaisesNoDigestMismatch`, which is expected to fail. A change of the protocol
shifts the seed, so examine it first.

**Cost.** None.
