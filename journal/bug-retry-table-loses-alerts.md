# Names and deletes filled a feed's retry table

**Found by** an independent test of the clients and connectors.

**How it showed.** During an outage, 60,000 aircraft with call signs left no room for a sixth of their positions. A radar's
tracks and deletes left none for an emergency.

**Cause.** All kinds of request shared 100,000 entries.

**Fix.** Each kind has its own 100,000 entries, and positions have 200,000.

**Test.** `FeedSubmitterTest.requestsOfOneKindLeaveTheRetryCapacityOfAnother`.

**Cost.** A feed can hold up to 600,000 requests during an outage, if all kinds are at their limits.
