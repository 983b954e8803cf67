# After a restart, a stored delete no longer ended the emergency that it had seen

**Found by** an independent test of the outbox and federation (T10).

**How it showed.** A post showed a saved emergency, was cut off, accepted a CoT delete of the track, restarted and reconnected. The emergency stayed,
marked as uncertain, for 15 of 15 ids. After a kill, an ordinary squawk at the restarted, cut-off post also did not end a saved 7700.

**Cause.** The stored delete listed only the unsaved alerts. Each attempt added the saved ones that the post had shown at the time of the delete, but
these times began again with the process. For the squawk, the feeds looked for a shown emergency only in the live picture, which a killed post
lacks until it has caught up.

**Fix.** The fan-out keeps its own `ShownAlerts`, and the retry queue adds them to a removal before it stores it. `MarkedTracks` also has the stored
picture's tracks, each until the live picture has it.

**What was rejected.** Adding the saved alerts to every removal of the API would let the repetition of a keyed request end an alert that has arrived
since its first attempt.

**Tests.** `OutboxApiTest.storedDeleteListsTheSavedAlertsThatWereShownAtItsReceipt` and
`FeedRestartTest.ordinarySquawkEndsAnEmergencyThatOnlyTheStoredPictureHas`.

**Cost.** The fan-out thread lists a track's live alerts at each change of its attributes while it has one.
