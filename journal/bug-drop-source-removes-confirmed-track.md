# `drop-source` removes a track that another sensor confirms

**Found by** the independent test of the fix for `drop-source`.

**How it showed.** A faulty source created an aircraft, which a good sensor then reported with the same values.
`drop-source` dropped it until its next report.

**Cause.** A track stores only the source that first set each value.

**Fix.** None yet. The selection reads a replica, so it needs a stored mark that a second source has reported the track,
at the cost of one change of attributes for each such track on every radio link.

**Test.** `AdminRefusalsApiTest.dropSourceKeepsATrackThatAnotherSourceConfirms`, which is expected to fail.

**Cost.** None.
