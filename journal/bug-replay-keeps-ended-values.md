# A replayed export kept an exercise mark and a label that had ended (CN10)

**Found by** an independent test of the clients and connectors.

**How it showed.** A track left an exercise, its amended label was cleared, and it raised an emergency. Its copy was an exercise with that label.

**Cause.** A version omits what has ended, and a report that omits a value keeps it.

**Fix.** A version that lacks a value of the previous one starts a new track, with its alerts. Retracting each field was rejected, because no report retracts a label.

**Test.** `TrackHistoryIT.exportHasEveryMemberAndFeedsBackAsThePictureThatWasExported`.

**Cost.** The copy's trail starts again at such a version.
