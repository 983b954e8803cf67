# A feed discarded an identification during an outage

**Found by** an independent test of the clients and connectors.

**How it showed.** While their post was cut off for 18 s, a second source identified a radar's tracks as hostile. After
the outage the tracks were unknown and had no label.

**Cause.** A feed kept one report per track for its retry, so the radar's next position replaced the identification.

**Fix.** A feed keeps each source's newest report of a track, and also its first if another source's report followed that.
It retries them in their order of arrival.

**What that left.** A source's later report without a callsign still replaces its earlier one with a callsign, and a type that
only a replaced report stated is lost. A CoT name without a fix is lost too if it is retried before the report that creates its track.
A conflict stays if only a replaced report resolved it. An independent test
found 4 such sequences among 2,900 that were right before the fix, and 299 that are right only with it.

**Tried.** Independent tests of the changes rejected three attempts.

- A label that was copied into the later report escaped the owner's checks of its own report, and replaced a later name.
- With one report per source in the order of the last arrivals, a track's second source set its identity.
- In the order of the first arrivals, another source's older report followed the newest, and turned a hostile track back to unknown.

With that fix, 136 of 2,800 random sequences on three real posts ended differently with an outage than without one, against 233 before.

**Second fix.** `RetryTable` holds the join of each source's failed requests about a track, and retries it as one `Request.Facts`.
Facts join in any order, so the rules for first and newest reports, two stale marks and overtaking withdrawals are gone. Four
remain. A request that is dated in the future joins only others of its kind, or its refusal would discard valid ones. A report that
declares a reused id discards what precedes it, and is retried apart from what follows. A single
request is retried as it is, because a report is much smaller than its facts on a radio. And the owner still applies its echo rule
to facts that all came from possible echoes.

**Tests.** `FeedSubmitterTest.outageDoesNotChangeTheTrackThatAnOwnerEndsWith` gives a real sequencer 3,000 random histories of
three sources, directly and through the table. None differs. The other tests of that class compared the list of retried requests,
which no longer exists. They now compare the track that the sequencer ends with. `reportThatResolvesAConflictIsRetried` became
`conflictIsThatOfTheSourcesLatestClaims`.

**Cost.** A joined retry has one position, so the owner's plausibility check sees only the newest.
