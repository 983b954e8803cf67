# A skipped gap turned off the plausibility check

**Found by** the independent test of the second fixes to `feed`.

**How it showed.** Thirty rows after a skipped gap, a position 600 km away was saved.

**Cause.** Every report after such a gap had the highest `replay_speed`.

**Fix.** Only a report whose own track spans a gap has it.

**Test.** `FeedRunTest.trackOfTheNextDayIsReplayedWithItsPlausibilityCheck`.

**Cost.** None.
