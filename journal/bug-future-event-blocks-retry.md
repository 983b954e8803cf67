# An event from the future displaced valid ones from their retry

**Found by** the second independent test of the connectors.

**How it showed.** At a cut-off post, a device raised an emergency with a clock an hour ahead, and then with the right
time. No post ever showed it.

**Cause.** `FeedSubmitter` kept the request with the highest time, which the owner then refused.

**Fix.** A request from the future ranks below every other.

**Test.** `FeedSubmitterTest.requestFromTheFutureDoesNotDisplaceAValidOneFromItsRetry`.

**Cost.** None.
