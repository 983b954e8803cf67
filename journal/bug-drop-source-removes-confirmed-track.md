# `drop-source` removed a track that another sensor confirmed

**Found by** the independent test of the fix for `drop-source`.

**How it showed.** A faulty source created an aircraft, which a good sensor then reported with the same values.
`drop-source` dropped it until its next report.

**Cause.** A track stored only the source that first set each value.

**Fix.** `Sources.isShared` records that another source's position was saved, and `drop-source` keeps such a track. A
superseded report does not count, because an echo of a flood would then protect all of it.

**Test.** `LastingRemovalsTest.trackIsSharedFromAnotherSourcesPositionUntilItsDrop` for the mark, and
`AdminRefusalsApiTest.dropSourceKeepsATrackThatAnotherSourceConfirms` for the selection. The latter's fake post has no
owner, so it now sets the mark itself.

**Cost.** One change of attributes in the life of each track that has two sources.
