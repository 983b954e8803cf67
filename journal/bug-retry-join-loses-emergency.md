# A feed's retry lost an emergency, positions or its priority (CL8, CL9, CL16, CL28)

**Found by** an independent test of the clients and connectors.

**How it showed.** After an outage an emergency was discarded as an echo, refused with a position that was too old, saved at an
outlier, or saved 67 s late on a busy radio.

**Cause.** The retry was one `Request.Facts`, which the owner judged by its last position, and which had no priority.

**Fix.** A retry is [the accepted requests](accepted-requests.md). Tracks with alerts are submitted first, as a client of their own, and
nothing is retried while its owner is unreachable. Cancellations have priority too.

**Test.** `FeedSubmitterTest.emergencyIsSavedWhatever...`, `ownerJudgesEachPosition...`, `fullTableEvictsNoAlertAndRetriesItFirst`,
`AlertPriorityTest` and `OutageEquivalenceTest`.

**Cost.** An outage ends with about three reports per track and source instead of one request.
