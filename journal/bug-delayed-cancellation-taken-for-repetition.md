# A delayed cancellation was taken for a repetition (partly open)

**Found by** an independent test of [an earlier fix](bug-repeated-withdrawal-ends-new-alert.md), which caused it.

**How it showed.** An alert and another source's cancellation waited at a cut-off post. That source cancelled again at
another post, 4 s after the alert. After the outage the alert was raised, and its cancellation was `superseded`.

**Cause.** Any withdrawal before its source's stored removal counted as a repetition.

**Fix.** The owner remembers the interval before a source's latest removal in which it has received none. A withdrawal
inside it is new.

**What remains.** A new owner has only the latest time, and a removal that created its track has no interval. Such a
withdrawal still counts as a repetition, because the other error loses an emergency.

**Test.** `RequestOrderTest.delayedCancellationEndsItsAlertAfterALaterOneOfItsSource`. Its
`delayedCancellationEndsItsAlertAtANewOwner` is expected to fail.

**Cost.** One record in the owner's memory for each track with a withdrawal.

**Also open.** A test of the fix showed that the alert stays if two later removals overtake the cancellation. The owner keeps one
gap per track, and the second removal replaces it. Keeping the older gap instead would miss a cancellation in the newer one, so
a fix needs several gaps, which was not tried. `delayedCancellationEndsItsAlertAfterTwoLaterOnesOfItsSource` is expected to fail.
