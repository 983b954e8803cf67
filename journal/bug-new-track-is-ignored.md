# TR7, TR21, FI16: `new_track` is ignored, or inherits claims

Found by an independent test of the track rules and of real sensors' formats.

**How it showed.** A reused id kept the earlier object's amendment, alert and merge if the track had a position from the last 10 s, even another id's
(TR7, FI16). A new track that began with an alert showed the earlier claims, and their sources kept their seniority (TR21).

**Cause.** The reuse was judged against the track's position, after the test for an older report. The earlier claims were only covered by a drop.

**Fix.** A declared reuse applies if the id has any fact from before it, which a repetition never finds. Only a feed's is still taken for a second
feed's copy, within 10 s of that id's own plausible position. The earlier claims are deleted.

**What failed.** Deleting the claims at a return after an expiry too left an alert without its track's last name, and let a restored ancestor change
the view.

**Test.** `AlertEndingsTest.clientsNewTrackEndsTheAlertAndTheAmendmentOfARecentObjectOnce`, `newTrackInheritsNoClaimAndNoSeniority`, `TrackModelTest`.
