# One wrong clock lost an outbox entry (RC8)

**Found by** an independent check of recorded client histories.

**How it showed.** A post restarted while cut off, with its clock 10 minutes off. A correction was discarded as the earlier entry, or refused for good as in the future.

**Cause.** The post dated the entry by its own clock, and never again.

**Fix.** What a recovering post accepts keeps a `ProvisionalTime`, and is dated again once cluster time is known. A time that the
client has stated is moved only if it can be from the wrong clock. The seeded comparison then showed that a feed's receipts needed the same, in the
retries and in the contacts, and that a fast clock expired contacts at once.

**Test.** `OutboxApiTest.entryOfAPostWithAWrongClock...`, `FeedSubmitterTest.receiptByAWrongClockIsCorrected` and `OutageEquivalenceTest`.

**Cost.** A recovering post accepts an `observed_at` in the future, and later replaces it with the time of the entry.
