# Reinstalled posts deadlock with a running survivor (open)

**Found by** a test that was written for another bug of the roster.

**How it showed.** In the simulator, two posts were installed from updated bundles. The third had missed a change of the
roster while it was cut off, and kept running. It never learned the roster, which the two need in order to start.

**Cause.** [The earlier fix](bug-bundle-roster-deadlock.md) sends an installed roster only to a post that states a lower
version, as a starting one does. A running one asks for stored decisions instead.

**Fix.** None yet; restart the survivor. The test passes if `Learner` also answers a `DecisionQuery` with its roster
when that version exceeds 1 and both posts' decided versions. There was no time to run the other protocol tests on that
change.

**Test.** `OutdatedRosterTest.runningSurvivorLearnsRosterOfReinstalledPosts`, expected to fail.

**Cost.** None.
