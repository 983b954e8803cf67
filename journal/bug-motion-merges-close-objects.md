# R14: `auto_merge` merges two close objects that no sensor sees both

Found by the project's own records. Open.

**How it shows.** Two aircraft without labels fly 20 m apart, and each is seen by one radar. They become one track.

**Cause.** Their reports equal those of one aircraft that two radars see with 20 m between their biases, so no rule can tell them apart.

**What was done.** The owner now [ends such a merge](bug-false-merge-is-not-checked.md) at any contradiction of positions or affiliations, whatever the
latencies, and refuses it if any two ids differ in label, squawk or address. `auto_merge` is off by default. Ending the merge sooner than at an
implausible distance needs the sensors' biases at the owner, which only the scan for duplicates knows. That was not built.

**Test.** `DuplicateDetectorTest.twoCloseObjectsThatOneRadarEachSeesStayApart` is an expected failure.
