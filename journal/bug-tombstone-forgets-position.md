# A late alert revived a dropped track at an older position

**Found by** the independent check that submits each history of requests in five orders (1 of 932 comparisons), and as a variant by
simulator seed 47360 at `d520d869`.

**How it showed.** An operator drops a track at 40 s. A delayed report of 30 s is `superseded`. A delayed alert of 10 s then revived
the track at the alert's own position. At an expired tombstone the report's claims were discarded too, so the track returned with an older label.

**Cause.** Only a version stored a position, and an expired tombstone joined nothing from a report that did not revive it.

**Options.** A new version of the tombstone would cost bits on radios for a track that nobody sees, and would move its retention.

**Fix.** A tombstone joins every admitted fact. Its fact record holds the position if that is later than the version's. Admission ends
the earlier object's claims only if the request does revive the track, and the reversal of an expiry shows what was joined meanwhile.

**Tests.** `AlertCopiesTest.lateAlertRevivesADroppedTrackAtItsLatestPosition` and `lateAlertRevivesAnExpiredTrackWithItsLatestLabel`.
`manualEntryBeforeADropIsSupersededAtAnExpiredAlert` changed its expected result: the superseded entry now makes no version of the tombstone. The
invariant `OnlyAcceptedRequestsApplied` accepts a superseded report's position, as it did its label, but only if the version that superseded it was not live.

**Later.** Keeping the position [made the result `superseded` false](bug-superseded-position-is-shown.md), and was undone. The claims are still kept.
