# A feed's first attempt kept the time of a wrong clock

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** A recovering post with a wrong clock received an alert, and learned cluster time before its first attempt. The attempt
had a receipt that was 10 minutes off. A refusal as `future_timestamp` was final.

**Cause.** Only retries were corrected, and only the outbox retried that refusal.

**Fix.** A first attempt is corrected too. Both retry that refusal until the time has been corrected, by `Attempts.needsCorrection`.

**Test.** `FeedSubmitterTest.firstAttemptAfterTheRecoveryHasTheCorrectedReceipt`, `futureTimestampIsFinalOnlyAfterItsCorrection`.

**Cost.** None. An undated ordinary position from the last 25 ms of a recovery is still not corrected, since that would read the post's
status for every message.
