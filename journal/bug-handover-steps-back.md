# Without a stated course, a change of the reporting source stepped a track back (fixed)

**Found by** the independent test on real posts, with two radars whose biases differ by 200 m and vehicles at 20 m/s.

**How it showed.** Tracks without a course stepped back by 200 m when the second radar first took them over, and again when their
shard changed its owner. Observation times and versions still only rose. Tracks with a course never stepped back.

**Cause.** `ReportingSources.canTakeOver` refused only a position behind the course that the *shown* observation stated. An owner that has
not learned the intervals takes the [reporting source](reporting-source.md) for overdue, so that check was the only guard.

**Fix.** A course that either observation states counts. Without one, the course is that of one source's own positions, in which its bias
cancels, once they are further apart than three standard deviations of their difference. While no source has shown motion, a step that only a bias
can explain waits: one of more than three standard deviations and less than 2 km. An object at rest can therefore keep a silent source's
position for half of the stale time, which costs age but no accuracy. A course from the last two positions alone would be noise for slow objects.
The independent test then found that a single report from an observer was never shown. So a source's first report does not wait for a course once
the position is 15 s old.

Without stated velocities, 30 of 44,623 steps in `SeveralSensorsTest` go backwards (14 of 43,695 with them), and the mean error is 274 m
(266 m with them, 335 m with one sensor).

**Tests.** `SeveralSensorsTest` covers a handover, a new owner and random sensors without a course. In four tests a second source's *first*
report had to move a track that had shown no motion. That report now states its course, and their assertions are unchanged:
`OvertakenReportsTest.slowerSensorChangesItsIdentityButNotThePosition` and `.slowerSensorIdentifiesATrackWithMoreSourcesThanItKeeps`,
`AlertCopiesTest.echoOfAnotherSourcesPositionThroughTheAlertsOwnGatewayIsNotANewAlert`, and `MergedHistoriesTest.positionIsTheLatest`.
