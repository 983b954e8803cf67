# The position of a reused alias lost its marking for one version (OU10)

**Found by** an independent test of the fixes to markings.

**How it showed.** A SECRET alias had moved an UNCLASSIFIED primary, and its id was reused. One version had that position as UNCLASSIFIED, also in the history.

**Cause.** The reuse ends the alias's claims at once. The primary inherits its marks only when the alias's facts leave, one version later.

**Fix.** While the position is that of an ended source, the outputs include that source's marking and exercise.

**Test.** `MergedIdsTest.positionOfAReusedAliasKeepsItsMarkingInEveryVersion`.

**Cost.** None.
