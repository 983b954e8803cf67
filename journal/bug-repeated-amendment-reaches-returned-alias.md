# A repeated late amendment reached a former alias that had returned

**Found by** an independent review of changed tests. The model of the track rules had been changed to expect it.

**How it showed.** An amendment of a merged track arrives after the separation, while the former alias is dropped, so it reached only the primary. The alias returned, and the amendment's repetition then amended it. A repetition must change nothing.

**Cause.** [The copy to separated ids](bug-late-decision-misses-alias.md) is made at each attempt, and a dropped track refused it.

**Fix.** A tombstone stores the copy, so the alias returns with the amendment, as it would if that had arrived in time. The copy has a reserved `operationId`, because a packed
`Amendment` has no room for a flag, and an amendment that names a dropped track is still refused. Copies exist only under cluster version 8.

**Rejected, by reasoning.** A tombstone could accept every amendment from before its drop. That changes a released result, and misses a copy that was decided while the merged track was dropped.

**Test.** `MergedIdsOrderTest.repeatedLateAmendmentChangesNoAliasThatHasReturned`. `ModelledHistory` no longer applies a repetition to the model.

**Cost.** Ten bytes in each copy.
