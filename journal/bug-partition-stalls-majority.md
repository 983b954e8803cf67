# A partition stalls shards on the majority's side for over 5 s

K54. Found by the project's own fault tests. Fixed.

**How it shows.** In `chaos`, a partition of 4 from 20 posts stalled shards that had a member among the 20 for 5.1 to 7.0 s.

**Cause.** A partner is suspected after 0.6 s, and any other post after 2 s. A proposer therefore chose its new standby among the posts
that the same partition had cut off, and needed a second epoch to replace it.

**Fix.** The choice of a standby avoids a fast post that has missed two heartbeats.

**Test.** `StallLimitTest.partitionCutsOffOneMemberOfSeveralPairs`: at most 4.1 s with ten seeds, against 5.1 to 6.4 s.
