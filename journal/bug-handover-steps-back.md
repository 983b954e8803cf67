# Without a stated course, a change of the reporting source can step a track back (open)

**Found by** the independent test on real posts, with two radars whose biases differ by 200 m and vehicles at 20 m/s.

**How it shows.** Tracks without a course stepped back by 200 m when the second radar first took them over, and again when their
shard changed its owner. Observation times and versions still only rose. Tracks with a course never stepped back.

**Cause.** `ReportingSources.canTakeOver` refuses only a position behind the *stated* course. A new owner has not learned the sources'
intervals, so it takes the [reporting source](reporting-source.md) for overdue.

**Options.** A course from the last two positions is noise for an object at rest, whose handover it would delay by up to half of the stale
time. Estimating each source's bias would also remove the wait of tracks with a course, which was 10.5 s in the same test. Neither is built.

**Test.** `SeveralSensorsTest.handoverWithoutAStatedCourseDoesNotStepBack`, expected to fail.
