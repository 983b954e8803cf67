# After an outage, a feed's requests overtook an earlier outbox entry

**Found by** an independent test of the outbox and federation (T11).

**How it showed.** At a cut-off post, an officer entered a vessel, and 3 s later the AIS feed got its name. After the reconnection, 64 and 100 of 100
tracks had no label, and none at a connected post. A CoT position that followed an entry also moved the track, which it does not at a connected post.

**Cause.** The outbox and the retry queue had no common order. The fix of [the opposite case](bug-outbox-overtakes-feed.md) always sent the feed's
requests first, and an owner refuses a name without a track.

**Fix.** An entry takes a sequence number from the retry queue, and stores it. A track's later requests wait for it (`WaitingEntries`), and the outbox
submits both kinds in one batch, in the order of their numbers.

**What was rejected.** Retrying a refused name while the outbox has an entry would not order the positions. Ordering by time fails because an entry has
its client's clock. The retry queue cannot submit an entry by itself, because the outbox must first store that it can have been saved.

**Tests.** `OutboxApiTest.feedRequestsAndEntriesReachTheOwnerInTheirOrder` and `newFeedReportWaitsForAnEntryButNotForAStalledOutbox`. The server of
`OutageEquivalenceTest` now runs the retries first, and the outbox's own timer can still precede them.

**Costs and limits.** A feed's request waits for its track's entry until the outbox's next attempt, which is 0.5 s away unless an attempt is running.
It waits at most 5.5 s for an outbox whose disk stalls. The first attempt of an alert never waits, and so can overtake an entry.
A waiting name that precedes its track's first entry is saved, although a connected post keeps it for the feed's next position.

**Reruns.** All 100 labels arrived in three runs. In one, which took 16 s longer, 20 positions moved. A position that follows an entry by over 15 s also
moves the track at a connected post (100 of 100), which probably explains that run; its gaps were not recorded.
