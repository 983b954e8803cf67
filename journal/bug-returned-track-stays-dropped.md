# A track that had returned stayed dropped at a federate

**Found by** `lab simulate --federation --seed 100158`. It was not shown on real processes.

**How it showed.** A track was dropped, left the filter and returned, while the importer's owner was lost. A minute after the last fault, the importer still held the drop.

**Cause.** The importer removed the entry of a retracted track at the first result of any of its requests, while the retraction itself was still pending. The returning track got a new entry. The retraction then ended `unknown`,
and the old entry repeated it with a later time, which hid the new report. A retraction of a tombstone makes no version, so the audit saw nothing.

**Fix.** An entry stays until all its requests have results, so a retry sends the newest state. The audit also submits a statement again if its position is later than the tombstone's.

**Test.** `FederationTest.trackThatReturnsAfterItsDropIsImportedAgain` runs that seed.
