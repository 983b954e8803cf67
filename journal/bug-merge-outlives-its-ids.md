# TR8, TR12, TR14, TR17: a merge ends too late or too early

Found by an independent test of the track rules.

**How it showed.** An alias's id that returned after the track's expiry, or far from the dropped track, revived it with the old identity (TR8, TR12).
A former alias answered 404 (TR14). An alias that was valid for an hour left after the primary's expiry time (TR17).

**Cause.** Only a live track ended merges, with the primary's lifetime for every id.

**Fix.** An expiry ends all merges in the tombstone's own version, and tombstones let their aliases expire too. Each alias has the lifetime of its own
position. A far report for the alias of a dropped track releases that alias.

**Test.** `TrackModelTest`, `MergedIdsTest.aliasLastsForItsOwnValidity`, `aliasThatReturnsFarAwayIsAnotherObjectThanTheDroppedTrack`.

**Cost.** That far report can be refused as `recovering` until the alias has its facts.
