# A manual entry was neither ordered nor deduplicated (N1)

**Found by** the independent tests of the clients, of the core and of recorded histories.

**How it showed.** A `PUT /v1/tracks/{id}` that was repeated with its key at another post moved the track back or
revived it. A delayed entry reversed a later drop, and a delayed drop removed a later entry.

**Cause.** The endpoint discarded the operation id and the origin, and submitted a plain report.

**Fix.** `Request.ManualEntry` is a decision with both. The track stores the time of its latest entry and of its latest
drop, which are compared to the millisecond. Of two entries within one time unit the later now wins. A drop of a dropped
track is saved, because an entry between the two drops must lose.

**Test.** `RequestOrderTest.redatedRepetitionOfAManualEntryGetsItsFirstResult`,
`manualEntriesAndDropsAreOrderedByTheMillisecond` and `secondDropOutranksAnEntryBetweenTheTwo`;
`DecisionTimeApiTest.manualEntryAndNameCarryTheirKeyAndTheirStatedTime`.

**Cost.** See [the order of requests](request-order.md).
