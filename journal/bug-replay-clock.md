# A replay jumped between files, or waited for a wrong date (N39)

**Found by** the independent test of the connectors.

**How it showed.** Two consecutive files moved a vessel 3 km back and forth. One line from 2036 blocked a replay without
a message. A table that was sorted by track had its earlier track refused, with the advice to add `--replay`.

**Cause.** Each file had its own clock. The wait for a record had no limit. `RecordSorter` took everything before a gap
of 30 minutes for a wrong clock.

**Fix.** `Recordings` finds the files that have a track in common, and they share a `ReplayClock`. The clock skips a gap
of over 12 hours, or of over 30 minutes after a single first record, and keeps the times on each side of it, so that the
line after a wrong one continues where the log was. A longer wait than a minute is announced.

Skipping every gap of 30 minutes was rejected, because it would collapse a recording of hourly positions.
`RecordSorterTest` no longer checks the start of the replay, which left that class;
`singleEarlyRecordDoesNotDelayTheReplay` does.

**Test.** `FeedRunTest.filesWithACommonTrackAreOneRecording`, `wrongDateDoesNotBlockTheLaterLines` and
`tableThatIsSortedByTrackStartsAtItsEarliestRecord`.

**Cost.** A replay of several files reads up to 400,000 records of each twice. 
