# A track that has returned stays dropped at a federate (open)

**Found by** `lab simulate --federation --seed 100158`. It was not shown on real processes.

**How it shows.** An operator drops a track, and a report of about 2 s later revives it. A minute after the last fault, the importer
still holds the drop.

**Cause.** It is not diagnosed, and no fix was tried. The invariant `ImportsConverge` could also be wrong about what may cross.

**Test.** `FederationTest.trackThatReturnsAfterItsDropIsImportedAgain` is expected to fail. It depends on its seed.
