# After a separation, an import has a later time than its origin (open)

**Found by** `FederationModelTest`.

**How it shows.** If a separation falls into an outage or a change of the filter, the imported primary returns to its own position. It is `undated`, with a time just after the alias's, until its next report.

**Cause.** An observation time falls only with a local merge's end, and the importer has no record of that merge.

**What was considered.** The true time needs every reader of the importer to accept that step back. See [the design](federate-statements.md).

**Test.** `FederatedImportTest.primaryReturnsToItsOwnTimeAfterASeparationThatNoStreamHasSent` is expected to fail.
