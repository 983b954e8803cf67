# A refused removal changed some unsaved copies and not others (CL4, CL5, CL12, CL17)

**Found by** an independent test of the clients and connectors.

**How it showed.** A refused drop deleted a waiting emergency. A contact that was dropped at a peer or by a withdrawal was saved
later, and so was an emergency that an operator had cancelled.

**Cause.** The outbox, the retries and the contacts each had their own rule, and applied it whatever the result.

**Fix.** `LocalRemovals` decides once. A removal that ends only what is unsaved has the result `local`, and is stored and
submitted later. Any other refused one changes nothing. The outbox and the retries ask the contacts what is dropped.

**Test.** `OutboxApiTest.refusedDropOfASavedTrackLeavesItsEntry`, `withdrawalThatDropsAContactEndsItsEntry`, `dropAtAPeerEndsTheEntry`
and `LocalLayerApiTest.cancellationOfOnlyAnUnsavedAlert...`.

**Cost.** Programs must know the result `local`. An alert that was cancelled this way is saved and ended at once, so the history has it.
