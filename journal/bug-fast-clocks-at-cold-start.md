# A majority of fast clocks at a cold start expired tracks for good (the rest of K6)

**Found by** the work on steps of cluster time.

**How it showed.** If all posts restarted and most clocks were ahead by more than a track's remaining lifetime, the
track expired, and did not return when the clocks were set.

**Cause.** No monotonic clock spans the outage, so wrong clocks cannot be told from a long outage.

**Fix.** Such an expiry is reversible. Its tombstone records the cluster time, and lasts for a whole lifetime after it,
also across further restarts. If cluster time is set back to one at which the track has not expired, the owner restores
the track with all of its values. An operator's drop makes the expiry final.

**Rejected.** Giving every stored track a lifetime after a cold start, as the first test expected. After an ordinary
overnight outage, all of yesterday's tracks would return, and a reused id would inherit their amendments.

**Wrong guess.** A post that had missed the correction submitted its tombstone again, which dropped the track. A merge of
generations now resolves a reversible expiry first.

**Tests.** `WrongClocksTest.trackThatFastClocksExpiredAtAColdStartReturnsWithTheirCorrection` and `ReversibleExpiryTest`.

**Cost.** The tracks are hidden while most clocks are wrong, when current reports are refused too. After a long outage,
their tombstones count against the limits for one lifetime. A track whose validity outlasts the error stays, and an
alert of it that the error ends does not return.
