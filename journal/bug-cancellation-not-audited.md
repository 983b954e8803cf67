# OP5: an operator's cancellation of an emergency had no audit entry

**Found by** the independent test of the operator's tools.

**Cause.** `ReportEndpoint` audited only drops, because a sensor can send the other requests too. A TAK client's cancellation had the same gap.

**Fix.** The role decides. An operator's or administrator's cancellations and stale marks are audited, and over HTTP also their names.
A replayed file can hold more names than the budget of audited actions, so the further ones are counted and not refused.

**Tests.** `AccessApiTest.statementIsAuditedUnlessASensorSendsIt`, and `FeedServerTest.cancellationIsAuditedIfTheFeedIsAnOperator`.

**Cost.** These requests wait for a sync of the audit log, for at most 0.5 s. A sensor's token avoids that.
