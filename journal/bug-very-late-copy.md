# A very late undated copy moves a track back

**Found by** the review of the tests that [the time limits](bug-return-trip-freezes.md) changed.

**How it showed.** In unit tests, a copy was saved if it was over 10 minutes late, or if the track had had no position
for 3 minutes. Version 0.2.0 discarded it.

**Cause.** Both limits applied even where the object could not have returned.

**Fix.** Earlier values beyond the object's reach are a copy at any age. For a silent track, the 3 minutes start at the
first copy, and last while the source's reports approach the track, as those of a delayed feed do.

**What remains.** A second report of the same earlier position moves a silent track, and a copy of its last position
refreshes it. Both are identical to the reports of an object that is there now, so no rule can decide both cases.

**Test.** `UndatedReportsTest.copyAfterFifteenMinutesMovesNeitherALiveNorASilentTrackBack` and
`UndatedObservationsTest.copyAfterFifteenMinutesIsRecognized`. `repeatedCopyDoesNotMoveASilentTrackBack` is expected to
fail, as are the tests of the two decoders, which leave such a copy to the owner.

**Cost.** An object that returns to exactly its earlier values after a silence can lose its first report, or for 3
minutes those that approach its last position.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. An exact repetition in motion has no timeout any more: it applies only if it lies ahead on the course, or its source keeps leaving the track. A repetition at rest is the same request as a new report, so it refreshes the track, which is marked `undated`. `UndatedReportsTest.constantReportWithASpeedNeverRefreshesItsTrack` and `parkedVehicleWithAnAltitudeStaysFresh` run both.
