# A feed retried only one of a cancellation and a stale mark

**Found by** an independent test of the clients and connectors.

**How it showed.** During an outage a feed received a cancellation and then a delete. Afterwards the alert had ended, but the
track was shown as fresh.

**Cause.** Both are withdrawals, and the later replaced the earlier in the retry table.

**Fix.** A feed keeps a track's last two withdrawals.

**Test.** `FeedSubmitterTest.lastTwoWithdrawalsAreRetriedBecauseOneCanEndAnAlert`.

**Cost.** None.
