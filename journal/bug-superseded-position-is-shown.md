# A superseded report's position is shown later (R54, R67; open)

**Found by** the simulator: seed 723168 of 0.4.0, and seed 101330 at `d08d3bc4`.

**How it shows.** An operator drops a track. A report from before the drop arrives after it, and is `superseded`. A still
later alert that the operator had not seen revives the track, at that report's position. The position is the newest one and
has its true time, but the result had said that the report does not count.

**Cause.** A tombstone keeps the latest position, so that the track does not depend on the order of arrival. When it answers, the
owner cannot know whether an alert is still on its way.

**Options.** Discarding the position revives the track at an older one, and only in this order of arrival. Answering `saved` tells
each sensor whose report precedes a drop that it took effect, which is false in nearly every case. A third result would be true, but
every client would have to learn it. None of these was built.

**Test.** `AlertCopiesTest.reportWhosePositionALateAlertShowsWasNotSuperseded` is expected to fail. `OnlyAcceptedRequestsApplied`
excuses the case only if some result names the tombstone's version, so a seed fails when that result is lost.
