# Two rows from a slow clock blocked a replay

**Found by** the independent test of the fixes to `feed`.

**How it showed.** Two rows that were 8 hours early delayed the rest of a table by 8 hours, which 0.2.0 replayed at
once.

**Cause.** The fix for wrong dates skipped a gap of under 12 hours only after a single record.

**Fix.** Such a gap is also skipped before the time of the table's first row.

**Test.** `FeedRunTest.severalEarlyRowsInsideATableDoNotDelayTheReplay`.

**Cost.** None.
