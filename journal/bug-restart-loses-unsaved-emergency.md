# A restart lost unsaved emergencies and contacts (CL2, and that part of R7)

**Found by** an independent test of the clients and connectors.

**How it showed.** A device sent its emergency once to a cut-off post, which restarted. The track was later saved without it.

**Cause.** Retries and contacts were only in memory.

**Fix.** Both are [on disk](accepted-requests.md#disk). The outbox and the audit log still have only their post's disk.

**Test.** `FeedSubmitterTest.crashLosesNoAlert...`, `LocalLayerApiTest.contactsSurviveARestart` and `OutageEquivalenceTest`.

**Cost.** Four small files and their threads. A connected post with alerts in flight writes two of them up to four times a second.
