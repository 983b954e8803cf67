# A copy of a saved report was answered with another request's version

**Found by** a sweep of the simulator, in one of 1,500 seeds (30506 at commit e4ac5385).

**How it showed.** A coarse report was saved as version 10. Its copy came through another post together with a name,
which became version 12. After a retry, the copy was answered `saved` at version 12, so it seemed to have reversed
version 11. The track was right.

**Cause.** A retry gets the first version of its own batch that shows its effect, and later versions inherit the time of
a description.

**Fix.** `RecentUpdates` keeps the states that each batch replaced, and credits only the version that set the position,
the alert or the description.

**Wrong guess.** The first fix searched the versions of the last 5 s. It missed a track that had had none, and the copy of
an ordinary position.

**Test.** `RetriedDescriptionTest`.

**Cost.** The owner and the standby keep each replaced state for 5 s.
