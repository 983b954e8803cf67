# R14: `auto_merge` merges two close objects that no sensor sees both

Found by the project's own records. Open.

**How it shows.** Two aircraft without labels fly 20 m apart, and each is seen by one radar. They become one track.

**Cause.** Their reports equal those of one aircraft that two radars see with 20 m between their biases, so no rule can tell them apart.

**What was done.** The owner now [ends such a merge](bug-false-merge-is-not-checked.md) at any contradiction of positions or affiliations, whatever the
latencies, and refuses it if any two ids differ in label, squawk or address. `auto_merge` is off by default.

**When the objects part.** The two histories differ only from then on. Such a merge used to last until the ids were 10 km apart, plus 3 km for each second between two aircraft's
reports, so a vehicle that parked 9 km from the other stayed hidden. Without a common address, it now ends at 2 km beyond three standard deviations and 1.5 times the stated speed
(`Kinematics.isExplainedByBias`). The scan allows 900 m for two biases, so the owner needs no estimate of its own. `MergedIdsTest.mergeByMotionEndsOnceNoBiasExplainsTheDistance` shows it.

**What remains.** While the objects stay together, any rule that keeps them apart also keeps apart every aircraft that two radars see, which is `auto_merge = false`.

**Test.** `DuplicateDetectorTest.twoCloseObjectsThatOneRadarEachSeesStayApart` is an expected failure.
