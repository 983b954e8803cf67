# A revocation discarded its credential's waiting emergency

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A device raised an emergency at a cut-off post, and its credential was then revoked. The emergency was never saved, although a connected post would have saved it.

**Cause.** The retries and the outbox discarded everything of a revoked credential.

**Fix.** An alert stays, unless its sender's later removal is discarded with it. The post does not know whether the credential was already revoked elsewhere when it accepted the request, so
it still discards what could move, change or end a track.

**Tests.** `FeedSubmitterTest.alertOfARevokedClientIsRetriedUnlessItHasEndedIt` and `OutboxApiTest.emergencyOfARevokedCredentialIsSubmitted`.

**Cost.** A captured device's false alerts from before its post learned of the revocation are saved, with their positions, and an operator must cancel them.
