# TR24: a merge applies an earlier clearing to the other track

Found by an independent test of the track rules.

**How it showed.** A hostile track became unknown when it merged with a track whose own mark had been cleared later.

**Cause.** The view takes the latest decision of all ids.

**Fix.** The owner removes the operator's name from a clearing that did not concern the other id. The view of 0.4.0 already confines such a clearing
to its own id, so this needs no new cluster version.

**Test.** `TrackModelTest`.
