# A delayed cancellation was taken for a repetition

**Found by** an independent test of [an earlier fix](bug-repeated-withdrawal-ends-new-alert.md), which caused it.

**How it showed.** An alert and another source's cancellation waited at a cut-off post. That source cancelled again at
another post, 4 s after the alert. After the outage the alert was raised, and its cancellation was `superseded`.

**Cause.** Any withdrawal before its source's stored removal counted as a repetition.

**Fix.** The owner remembers up to eight intervals between a source's removals in which it has received none. A withdrawal
inside one is new.

**What remains.** A new owner has only the latest time, and a removal that created its track has no interval. Such a
withdrawal still counts as a repetition, because the other error loses an emergency.

**Test.** `RequestOrderTest.delayedCancellationEndsItsAlertAfterALaterOneOfItsSource`. Its
`delayedCancellationEndsItsAlertAtANewOwner` is expected to fail.

**Cost.** Up to eight records in the owner's memory for each track with a withdrawal.

**Wrong step.** The first fix kept one interval per track. A test of it showed that a second later removal replaced that interval
(`delayedCancellationEndsItsAlertAfterTwoLaterOnesOfItsSource`).

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. Every cancellation is a stored event, which is compared with every alert. `RequestOrderTest.delayedCancellationEndsItsAlertAtANewOwner` passes.
