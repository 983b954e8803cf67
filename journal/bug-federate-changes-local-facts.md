# A federate's request changed local facts (FE1, FE10, FE11)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** A neighbour's drop of a misplaced vessel and its return erased a local emergency and two amendments (FE1). An import that re-entered the filter 22 km away lost its origin's
amendment (FE11). An id that expired and was reused during an outage kept the importer's `hostile` (FE10).

**Cause.** Imports passed the rules for a reused or returning id, which drop the local sources, end all alerts and write a clearing in the local scope. The importer did not declare a reuse over an expired tombstone.

**Fix.** The owner [confines an import to its scope](federate-statements.md). A federate's reuse applies to the whole track only if no other source has a report or an alert for that id. It then removes the local amendments.
A clearing would also have hidden what the federate's operators had decided about the new object during the outage.

**Tests.** `FederatedImportTest.federatesDropAndDistantReturnKeepALocalEmergencyAndAmendment`, `importThatReturnsToTheFilterElsewhereKeepsItsAmendment`, and
`FederatedExpiryTest.idThatExpiresAndIsReusedDuringAnOutageLosesTheImportersAmendment`.

**Cost.** If both clusters report a global id and one reuses it, the other keeps its own amendment.
