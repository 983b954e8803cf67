# A refused emergency left the outbox unseen

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** An ordinary entry for the same track removed the only listing of a refused emergency.

**Cause.** Each new entry dismissed the refused ones, the summary was the last refusal, and a cancellation took every entry.

**Fix.** Only an entry with the same kind of alert, or a dismissal while it is the summary, removes a refused alert. It is the summary
whenever no entry is pending. The console does not take its refusal for the result of a voice report.

**Rejected.** A second row for the track would break clients of 0.4.0, which match rows by id. Refusing the new entry would lose a sighting.

**Test.** `OutboxApiTest.refusedEmergencyOutlastsAnOrdinaryEntry`, `newEmergencyDismissesARefusedOne`, and `operations.test.ts`.

**Cost.** While a later entry is pending, the listing shows only that one.
