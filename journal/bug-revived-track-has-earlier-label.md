# A revived track has the previous object's label

**Found by** the model of the track rules, in history 10390 (`TrackModelTest -Dmodel.first=103`). It was not shown on real processes.

**How it showed.** An id is reused, an operator amends both fields, and a report from before the reuse is repeated. The track is dropped, and an alert alone
revives it. It then had the label of the previous object.

**Cause.** The owner joined the repeated report's claims, and relied on `IdReuse.removeEarlierClaims` to delete them again. That recognizes a reuse by the
owner's clearing of the amendments, which the operator's amendment had replaced.

**Fix.** Admission removes each claim that is stated before the end of its id's earlier object (`IdReuse.removeLateClaims`). Discarding such reports, as first
planned, would have left the same way open to alerts, names and the facts that a feed has collected.

History 5610582 then showed another way. An alias's tombstone keeps the facts of its own aliases that have left since, and an operator's repeated merge transfers it again. If such an id
had been reused and merged again, it got its earlier object's facts back. The primary now omits the ids whose separation it knows (`MergedFacts.removeSeparated`).

**Tests.** `MergedIdsTest.repeatedReportOfAnEarlierObjectRestoresNoLabel`, which replaces the test of the seed, and `repeatedTransferOfATombstoneRestoresNoLabelOfAnEarlierObject`.

**Cost.** None for an ordinary report, which does not reach this step.
