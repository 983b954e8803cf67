# After an outage, an outbox entry could overtake a feed's earlier reports

**Found by** `OutageEquivalenceTest`, which failed once on a busy machine, with seed 1.

**How it showed.** A device stated hostile, and an officer later entered friend. The track was friend, and hostile at a connected post.

**Cause.** The outbox and the retry queue have their own timers. If the entry arrived first, the device's earlier report was superseded,
and its source lost its seniority. The test ran the retries first, unless the outbox's real timer fired in between. The first guess was the
new order of urgent retries, but the earlier code failed in the same way once the test ran the outbox first.

**Fix.** At first the outbox had the retry queue submit its tracks' requests before each attempt. That caused
[the opposite case](bug-feed-overtakes-outbox.md), and both now have one order.

**Test.** `OutboxApiTest.feedRequestsAndEntriesReachTheOwnerInTheirOrder`.

**Cost.** A track with a waiting entry has its feed's requests retried twice as often.
