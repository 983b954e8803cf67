# A repeated decision replaced a later one after a refusal that its client never saw

**Found by** an independent test of [a fix](bug-decision-superseded-after-cold-start.md), which had caused it.

**How it showed.** A client without stated times lost its connection. Another operator decided 0.5 s later. The client's
repetition with the same key replaced that decision.

**Cause.** The first attempt was now refused as `ambiguous_order`, after which a post dated a repetition anew.

**Fix.** The key keeps its time unless the request had waited at the post for 1 s or more. In that case the post does
not know the time, as at any other post.

**Test.** `DecisionTimeApiTest.ambiguousDecisionThatDidNotWaitKeepsItsTimeInARepetition`.

**Cost.** A client that wants such a refused request applied needs a new key.
