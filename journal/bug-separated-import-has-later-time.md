# After a separation, an import had a later time than its origin

**Found by** `FederationModelTest`.

**How it showed.** After a separation at the exporter, the imported primary returned to its own position, but `undated` and with the alias's time, until its next report.
A new object that was observed before its id's last position also kept the importer's amendment of the earlier one. The drop of a merged alias had no `merged_into`.

**Cause.** An observation time fell only with the end of a local merge, and the importer had no record of its origin's.

**Fix.** A statement can [step back](imported-merges.md) once, and its version has `stepped_back_at`, which the console and the Java client follow. The importer asks for that if the
stream's position falls, if a stored merge has ended, or if the audit finds a later position for a track that has had a merge or a reuse.

**Tests.** `FederatedImportTest.primaryReturnsToItsOwnTimeAtEachSeparation` and the one before it, and `FederatedReuseTest.objectThatWasObservedBeforeTheLastPositionOfItsIdEndsTheAmendment`.
`FederationModelTest` no longer excuses an undated import. The simulator's order invariants accept the step, and `ImportsStepBackWithOrigin` requires that the origin's time has fallen.

**Costs and limits.** The position stays `undated` under cluster version 7, at a gateway of 0.4.0, and while the importer has merged the track itself.
A client of 0.4.0 keeps the alias's position until the next report, as after a local separation.
