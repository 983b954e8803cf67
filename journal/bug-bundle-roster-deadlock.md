# Reinstalled posts deadlocked with a survivor that had an older roster

**Found by.** An independent test of the operator's tools.

**Symptom.** Two posts were installed from updated bundles, and the third had missed a change of the roster. All three
stayed `recovering`.

**Cause.** A roster from `cluster.toml` is in no stored decision, so nobody sent it to the older post, and posts with
different versions ignore each other's queries.

**Fix.** `Learner.reconcileRoster` sends the roster that is in force, wherever it came from.

**Test.** `OutdatedRosterTest.survivorLearnsRosterOfReinstalledPosts`.

**Cost.** None.
