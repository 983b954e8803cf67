# A copy of a saved report was answered with another request's version

**Found by** a sweep of the simulator, in one of 1,500 seeds (30506 at commit e4ac5385).

**How it showed.** A coarse report was saved as version 10. Its copy came through another post together with a name,
which became version 12. After a retry, the copy was answered `saved` at version 12, so it seemed to have reversed
version 11. The track was right.

**Cause.** A retry gets the first version of its own batch that shows its effect, and later versions inherit the time of
a description.

**Fix.** `RecentUpdates` credits no version if an earlier one of the last 5 s already has that time.

**What remains.** If the track had no version in those 5 s, such a copy of a saved report can still name the later
version.

**Test.** `RetriedDescriptionTest`.

**Cost.** One scan of the recent updates per retried report whose position was not used.
