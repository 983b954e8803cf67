# One oversized frame delayed a radio's watched tracks

N64. Found by the independent test of dissemination.

**How it showed.** After 4,000 unwatched tracks each got a new label, a radio's watched tracks were 8 s late.

**Cause.** The number of states in a frame came from the mean size of earlier ones. After cheap states, one frame held thousands of
expensive ones, and the ordered channel sent it whole.

**Fix.** `TextBudget` ends a frame once its new labels and details have four characters for each byte of its budget. It applies to
sweeps, creations and the queue of versions.

**Test.** `WatchedTracksTest.newLabelsOfOtherTracksDoNotDelayAWatchedTrack`.

**Cost.** A relay compares three texts for each state that it sends. That time was not measured.
