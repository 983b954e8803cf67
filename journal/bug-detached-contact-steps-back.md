# A contact that detached moved its symbol back (R11, RC6)

**Found by** independent checks of the promises.

**How it showed.** 10 s after an outage, the symbol of a refused report returned to the saved position, and it jumped again at each later fault.

**Cause.** That was the design of detaching.

**Fix.** It is deleted. An unsaved position stays until a later saved one, a drop, its cancellation or its expiry. An unsaved identity
alone still ends 10 s after the catch-up, which moves nothing.

**Test.** `LocalLayerApiTest.staleContactStaysDuringTheOutageAndEndsAtItsExpiry` and `OutageEquivalenceTest`.

**Cost.** A connected post can show a refused position, marked as unsaved, that other posts lack.
