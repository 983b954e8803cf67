# TR3, R5: the end of a merge loses an amendment

Found by an independent test of the track rules (TR3) and the project's own records (R5).

**How it showed.** A live track lost its hostile mark when the id that had been marked expired or was reused (TR3). A separated alias lacked what was
amended while it was merged (R5).

**Cause.** An amendment stayed in the scope of one id, and left or was deleted with it.

**Fix.** Before a merge ends, each alias gets its copy of the decisions since its merge. When an id expires or is reused, each remaining part that
would not show the track's amendments inherits them (`MergeEndings.releaseId`).

**What failed.** Passing the values only to the neighbouring ids made the result depend on the order in which ids expire, in 9 of 12 model runs.

**Test.** `TrackModelTest`, `MergedIdsTest.amendmentOfAReusedAliasStaysIfTheNewObjectsSecondReportOvertakesItsFirst`.

**Cost.** An inherited value that must outrank a later clearing of its heir is dated 1 ms after that clearing.
