# After a takeover, another clock's delete lost its tolerance

**Found by** the independent comparison of a cluster under faults with one without.

**How it showed.** An operator's delete that was dated 1 s before a sensor's emergency was `superseded` after a
takeover, and `saved` without one.

**Cause.** A new owner counted the position that it took over as a report of every source, so it compared the times
exactly.

**Fix.** The position counts only for a source that can have reported it, which the track's sources and its mark of
being shared tell. For a shared track the new owner has [the previous owner's
times](bug-slower-identity-after-takeover.md), within their limits.

**Test.** `OvertakenReportsTest.newOwnerGivesOnlyAnotherSourcesDeleteTheToleranceBetweenClocks`.

**Cost.** None.
