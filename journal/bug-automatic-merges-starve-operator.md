# LM6: an operator's merge waits behind automatic ones

Found by an independent test of the limits.

**How it showed.** With 10,000 automatic merges under way, an operator's took up to 68 s.

**Cause.** Every step beyond 1,000 was discarded until the next refresh, which listed the oldest first.

**Fix.** The steps of operators' merges are exempt from that limit, and have their own share of the ingress. The others wait in a queue, and leave as
soon as there is room.

**Test.** `MergedIdsTest.operatorsMergeOvertakesAutomaticOnes`.
