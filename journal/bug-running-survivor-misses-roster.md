# Reinstalled posts deadlocked with a running survivor

**Found by** a test that was written for another bug of the roster.

**How it showed.** In the simulator, two posts were installed from updated bundles. The third had missed a change of the
roster while it was cut off, and kept running. It never learned the roster, which the two need in order to start.

**Cause.** [The earlier fix](bug-bundle-roster-deadlock.md) sends an installed roster only to a post that states a lower
version, as a starting one does. A running one asks for stored decisions instead.

**Fix.** `Learner` also answers a `DecisionQuery` with a roster that is in no stored decision, if its version exceeds 1
and the one that the query lists. The receiver ignores it unless it is newer than its own.

**Test.** `OutdatedRosterTest.runningSurvivorLearnsRosterOfReinstalledPosts`.

**Cost.** While no post has stored the installed roster as a decision, each such answer carries it.
