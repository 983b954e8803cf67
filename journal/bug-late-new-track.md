# REC5, REC7: a repeated or late `new_track` ended an alert of its own object

**Found by** an independent check of a record of requests.

**How it showed.** A sensor created an id with `new_track`, and a slower report or alert followed with an earlier time. The repetition of the first report then ended that emergency, and an operator's
merge (REC5). An alias's `new_track` that arrived after its new object's emergency ended that emergency (REC7).

**Cause.** The owner recognized a repetition only by finding no earlier facts, and a `new_track` that ended nothing left no record. A primary ended every alert that it had received before it learned of the reuse.

**Fix.** Such a report now leaves an event that ends nothing, by which its repetition is recognized. An alert that was both stated and received after the new track's start is the new object's, with or without
a merge. The step that ends the merge tells the primary that start.

| Option for REC5 | Result |
| --- | --- |
| Recording an ordinary ending | Rejected by reasoning. It would end the slower alert, and every such track would have `dropped_at`. |
| A stored key | Rejected by reasoning. New tracks would fill the table that keyed names need. |

**Test.** `MergedIdsOrderTest.repetitionOfTheNewTrackThatCreatedAnIdEndsNothing` and `lateNewTrackOfAnAliasLeavesTheAlertOfItsNewObject`.

**Cost.** The first version of a track that an API client creates with `new_track` carries one event. That needs cluster version 8. Feeds' tracks carry none.
