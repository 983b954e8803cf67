# After an outage, an outbox entry could overtake a feed's earlier reports

**Found by** `OutageEquivalenceTest`, which failed once on a busy machine, with seed 1.

**How it showed.** A device stated hostile, and an officer later entered friend. The track was friend, and hostile at a connected post.

**Cause.** The outbox and the retry queue have their own timers. If the entry arrived first, the device's earlier report was superseded,
and its source lost its seniority. The test ran the retries first, unless the outbox's real timer fired in between. The first guess was the
new order of urgent retries, but the earlier code failed in the same way once the test ran the outbox first.

**Fix.** Before each attempt, the outbox has the retry queue submit the requests of its tracks, with the urgent client's share.

**Test.** `OutageEquivalenceTest`, whose server now always runs the outbox first.

**Cost.** A track with a waiting entry has its feed's requests retried twice as often. A report that is refused for overload can still arrive later.
