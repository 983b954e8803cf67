# A retired post accepted outbox entries (OP8)

**Found by** an independent test of the operator's tools.

**How it showed.** The entry stayed `waiting` for good.

**Cause.** Only the submission of requests checked the retirement.

**Fix.** `PUT /v1/outbox` answers 503 there, so a client tries another post.

**Test.** `OutboxApiTest.retiredPostAcceptsNoEntry`.

**Cost.** None.
