# A superseded report's position is shown later (R54, R67)

**Found by** the simulator: seed 723168 of 0.4.0, and seed 101330 at `d08d3bc4`.

**How it showed.** An operator drops a track. A report from before the drop arrives after it, and is `superseded`. A still
later alert that the operator had not seen revived the track, at that report's position.

**Cause.** A tombstone [kept the latest position](bug-tombstone-forgets-position.md), so that the track did not depend on the order of arrival. When it
answers, the owner cannot know whether an alert is still on its way.

**Fix.** A request that leaves a track dropped adds no position. That removes a condition from `Admission`, and the excuse from `OnlyAcceptedRequestsApplied`.

**Options.** Answering `saved` would tell each sensor whose report precedes a drop that it took effect, which is false in nearly every case, and 0.4.0's clients expect
`superseded`. Every client would have to learn a third result.

**Test.** `AlertCopiesTest.lateAlertRevivesADroppedTrackAtItsLatestSavedPosition`. It replaces the expected failure, and a test that required both `superseded` and that
report's position.

**Cost.** In this order of arrival, the alert revives the track at the later of its own position and the last saved one, with its true time. The report's label still counts.

## Two further causes

Without that excuse, seeds 200354 and 200717 failed at `aacea700`.

- **200354.** A late alert seemed to revive the tombstone, so it kept its position. `FactLimits` then ended it together with its later repetition, and it was `superseded`.
  `Admission` now judges the facts as the limits leave them. That also covers an alert which itself makes the tombstone.
- **200717.** A report from before a drop was `superseded`. An alert revived the track, and a second copy of the report then moved it. A dropped report or an alert that
  adds no fact now adds no position to a revived track. Applying that to every track failed at seed 300075, where a report arrived for the first time.

The tests are `AlertCopiesTest.alertThatHasEndedWithItsRepetitionAddsNoPosition` and `repetitionOfASupersededPositionLeavesTheRevivedTrack`. An alert, and a report
from before a drop, cost one more view. Other reports cost nothing.
