# TR29: the first report of a worse source takes a track over

Found by an independent test of the track rules.

**How it showed.** One report of a coarse radar moved a track that a tracker reported each second, and froze it for 20 s.

**Cause.** No interval is kept for a lone source that states a velocity, and an interval of 0 made it overdue at once.

**Fix.** While its interval is unknown, a source that has moved the track repeatedly is overdue only after the other source's interval, or 15 s.

**What failed.** Keeping a history for every track was rejected, because it would cost the ordinary report a lookup and an allocation.

**Test.** `SeveralSensorsTest.firstReportOfAWorseSourceLeavesTheTrackToItsOnlySource`.

**Cost.** If that source has really stopped, the other takes over with its second report.
