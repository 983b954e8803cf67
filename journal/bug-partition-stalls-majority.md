# A partition stalls shards on the majority's side for over 5 s

K54. Found by the project's own fault tests. Open.

**How it shows.** In `chaos`, a partition of 4 from 20 posts stalled shards that had a member among the 20 for 5.1 to 7.0 s.

**Cause.** Not established. The simulated case cuts off a radio and two fast posts, of which one is another radio's relay, at a
round trip of 1.2 s.

**Attempts.** None in this version.

**Test.** `StallLimitTest.partitionCutsOffOneMemberOfSeveralPairs`, an expected failure (5.1 to 5.4 s with four seeds).
