# A row with a wrong year ended a replay with a jump back

**Found by** the independent test of the fixes to `feed`.

**How it showed.** The second of a vessel's 60 rows was from 2036. The replay ended with that position, 26 km back, and
exit status 0.

**Cause.** Sorting put the row last, and the fix for wrong dates skipped the gap before it.

**Fix.** A row beyond such a gap is refused if it is in the last quarter by time and an earlier row follows it in the
file.

**Test.** `FeedRunTest.rowWithAFutureYearIsRefusedInsteadOfEndingTheReplay`.

**Cost.** None.
