# TR22: one radar's end of track removes the hostile mark of a live aircraft

Found by an independent test of the track rules.

**How it showed.** Two radars' tracks were merged and marked hostile. One radar sent its last record, and the other's next report started a new track
without the mark.

**Cause.** A stale mark of any id withdrew the whole track, and a report after that counted as a reused number.

**Fix.** A sensor's mark ends its own id, and withdraws the track only once the other sensors' ids have ended. A number counts as reused only after a
mark by a sensor that reports that very id.

**Test.** `MergedIdsTest.radarsEndOfTrackLeavesTheAircraftToTheOtherRadar`.
