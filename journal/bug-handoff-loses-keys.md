# A handoff after a restart lost idempotency keys (NR2)

Found by an independent record of requests.

**How it showed.** After 4,000 keyed requests and an orderly restart of all posts, the shard refused every keyed decision without a time as `ambiguous_order`, for 30 minutes.

**Cause.** A copy for which saving waits had only 32 keys, and the owner resent the others at 200 a second. The home post got the shard back after 5 s, with the partial table.

**Fix.** Such a copy carries the keys that the path can send in 100 ms, which is 6,000 on a satellite link. If it still omits some, a fast owner that is not draining keeps the shard until it has resent them.

**Rejected.** Always waiting for the resending would delay each handoff by up to 5.5 minutes on a long-running cluster, because every epoch resends the collected ids.

**Remaining.** A standby that takes over, or succeeds a radio, before the keys have arrived still refuses such decisions. That is a refusal with its reason, and no wrong answer.

**Test.** `StoredKeysTest.homeShardThatReturnsAfterARestartKeepsItsKeys`.

**Cost.** Up to 100 ms per shard in a takeover with thousands of keys.
