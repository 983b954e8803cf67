# TR13, TR23, US2, RC11, R13: the end of a merge shows a wrong position or time

Found by an independent test of the track rules, of the history, an independent record and the project's own records.

**How it showed.** A separated primary showed a 10-minute-old position as fresh (TR13, US2), also when an alias only expired (RC11). An alias returned
at its position from before the merge (R13), or as expired and without its name (TR23).

**Cause.** A track kept one position besides the shown one, and an observation time could never fall.

**Fix.** `IdPositions` keeps each id's latest position. A separation shows it with its own time, and an expiry moves nothing.

**What failed.** A replica took a tombstone with an earlier time for one that a source had derived, and kept its old attributes, so a separation never
completed. Seed 93 of the model found it. It now asks `MergedFacts.canStepBack`.

**Test.** `TrackModelTest`, `MergeTest.separationReturnsEachIdToItsOwnPosition...`, `MergedIdsTest.expiryOfAnAliasMovesNothing`,
`aliasThatNeverMovedItsTrackReturnsWithItsNameAtANewOwner`.

**Cost.** Under cluster version 8, the version that ends a merge can have an earlier observation time. A position that has not moved its track is
stored once a minute, so a new owner can return an id at one of that age, with its true time. A federate still gets the restored position as undated
at the previous time, and a post that is catching up can still show both ids or neither.
