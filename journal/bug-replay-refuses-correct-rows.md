# A replay refused correct rows of the next day

**Found by** the independent test of the second fixes to `feed`.

**How it showed.** In a table that was sorted by track, the one ship of the next morning was refused.

**Cause.** The check for a wrong year compared a row's index with those of all tracks.

**Fix.** It refuses a row only if its own track's rows rise in time and continue after it.

**Test.** `FeedRunTest.trackOfTheNextDayIsReplayedWithItsPlausibilityCheck`.

**Cost.** None.
