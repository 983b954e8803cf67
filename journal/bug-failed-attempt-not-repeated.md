# An attempt that threw was never repeated

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** After an injected error, a feed's alert stayed in flight until a restart. An outbox entry could be cancelled, although
its attempt had reached the post. No trigger without injection is known.

**Cause.** Neither `RetryQueue` nor `Outbox` had a path for a failed submission.

**Fix.** `Attempts.submitRequests` logs the error and gives `unknown` for each request.

**Test.** `FeedSubmitterTest.attemptThatFailsIsRepeated`, `OutboxApiTest.entryWhoseAttemptHasFailedCannotBeCancelled`.

**Cost.** None.
