# A replayed export kept an exercise mark and a label that had ended (CN10, OU9, OU12)

**Found by** an independent test of the clients and connectors.

**How it showed.** A track left an exercise, its amended label was cleared, and it raised an emergency. Its copy was an exercise with that label.

**Cause.** A version omits what has ended, and a report that omits a value keeps it.

**What failed.** The first fix started a new track at each version that lacked a value of the previous one. An independent test of that fix showed that it
ended the target id's other emergencies and its amendments (OU9).

**Fix.** An exercise, a marking, a team or a role that has ended is retracted. No report retracts a label, so an operator's label of a track without a sensor's
is sent only if the last version still has it. Replaying amendments as such was rejected, because it needs the operator's role. An alert is also raised again
when its type changes within its kind (OU12).

**Tests.** `FeedFileReaderTest.exportEndsItsValuesWithoutStartingANewTrack` and `TrackHistoryIT.exportHasEveryMemberAndFeedsBackAsThePictureThatWasExported`.

**Cost.** A paced replay shows such a label only from its track's last report. The copy still keeps a sensor's label, squawk or address that the original has lost.
