# A console that moves can repeat a cancelled voice report (R18, open)

**Found by** reading [the console's design](console-unsaved-reports.md).

**How it shows.** Another officer cancels a waiting report. Its console misses that, moves to another post, and submits the report again.

**Cause.** Only the first post knows of the cancellation. The second gets the same request whether the report was cancelled or its post
was destroyed with it, and in the second case the console has the only copy.

**Tried.** Submitting a drop for a cancelled `manual/` id was worked out and rejected. A cut-off post cannot tell a new track from a saved
one that its picture lacks, so cancelling a move could drop a saved track. Sending the cancelled key to peers helps only where the
first post still reaches the second, and a console rarely moves then.

Storing cancelled keys would pass the test below, whose restart only stands for another post, and would not help that post.
Asking the officer before each repetition would lose the only copy at an unattended console.

**What limits it.** A console that cancels a new track submits a drop, which also ends the repetition. A console that moves first asks
its previous post. If that does not answer, the report's card now says that it was sent again unconfirmed (`operations.test.ts`).
Other readers get no mark, so the bug stays open.

**Test.** `OutboxApiTest.repetitionOfACancelledEntryAtAnotherPostIsCancelled` is expected to fail.
