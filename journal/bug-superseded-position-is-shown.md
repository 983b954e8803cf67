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

## What remains (open)

Without that excuse, seeds 200354 and 200717 fail at `aacea700`. In the first, a late alert is `superseded` by a tombstone, and an alert without a fix then revives the track at the late alert's position. The second was not traced.
A request that itself makes the tombstone probably still moves the track. No fix was tried. `SimulationTest.revivedTrackShowsNoPositionOfASupersededAlert` is expected to fail, and depends on its seed.
