# A separation shows the position of another id

**Found by** `MonotonicPicture` and `SavedNeverLost` in `TrackModelTest`, once they accepted a fall of the time only if the id of the later position had left the track. They had
accepted any fall at the end of a merge. It was not shown on real processes.

**How it showed.**

1. An alias had shown its own alias's position before its merge, and that id was separated first. The alias returned at that id's position, and stepped back a second later.
2. A track had kept the position of a reused alias, and was merged with that id again. The next separation left it at the new object's position, or at an older one than its own.

**Causes.** A version carries no stored positions, so the separation brought none, and the tombstone's position stayed. A stored position counted for the id in its source's name, although it
was stored as the primary's.

**Fix.** The alias returns at the latest position that its tombstone has for the remaining ids. A stored position counts for the id whose field holds it, and a new merge stores the kept one as the primary's.

`MergeRaceTest -Dmodel.first=56202` found a third case: an outdated copy gave an id a second primary, whose separation took the id's position along. Only an id's newest merge counts for that now.

**Tests.** `MergedIdsTest.separatedAliasNeverReturnsAtThePositionOfItsOwnFormerAlias` and `primaryLeavesThePositionOfAReusedIdThatWasMergedAgain`.
