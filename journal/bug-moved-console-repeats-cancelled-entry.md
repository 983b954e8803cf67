# A console that moves can repeat a cancelled voice report (R18, open)

**Found by** reading [the console's design](console-unsaved-reports.md).

**How it shows.** Another officer cancels a waiting report. Its console misses that, moves to another post, and submits the report again.

**Cause.** Only the first post knows of the cancellation. The second gets the same request whether the report was cancelled or its post
was destroyed with it, and in the second case the console has the only copy.

**Tried.** Submitting a drop for a cancelled `manual/` id was worked out and rejected. A cut-off post cannot tell a new track from a saved
one that its picture lacks, so cancelling a move could drop a saved track. Sending the cancelled key to peers helps only where the
first post still reaches the second, and a console rarely moves then.

**Test.** `OutboxApiTest.repetitionOfACancelledEntryAtAnotherPostIsCancelled` is expected to fail.
