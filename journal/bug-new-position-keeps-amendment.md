# A new position made a voice track's amendment permanent

**Found by** the independent test of the fixes to reads.

**How it showed.** After a new position, Revert to sensor left an amended track hostile.

**Cause.** The fix of N51 repeated the shown identity, amendments included, as reported values.

**Fix.** The form omits an amended value unless it has seen that the track is gone.

**Test.** `console/test/browser/actions.test.ts`.

**Cost.** If the console has not yet seen the drop, the track returns without its amended values.
