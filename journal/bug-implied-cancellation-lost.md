# `POST /v1/reports` lost a cancellation that a record implied, or sent a false one

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** A record with the squawk 1200 was `saved`, its cancellation was refused for overload, and nothing repeated it.
A refused 7700 followed by 1200 sent a cancellation, which ends other sources' emergencies too. A refused denial, or a refused 7700
from the future, suppressed the cancellation of a valid denial in the same request.

**Cause.** The cancellation's result was discarded. `SignalEndings` followed the signals while it parsed, before any result was known.

**Fix.** It follows them after the results, and skips every refused record. The cancellations go through `RetryQueue`, and the answer
waits until they are on disk. If that fails, their records are `unknown`. They keep the API's channel, because an owner orders one API
source's events by their stated times alone, which a table with a later second signal needs.

**Test.** `SignalEndingsApiTest.refusedRecordNeitherRaisesNorDeniesASignal`, `cancellationIsStoredBeforeTheAnswerAndRetriedAfterARestart`.

**Cost.** A request that ends a signal waits for one synced write.
