# A full disk stopped the outbox (CL27)

**Found by** an independent test of the clients and connectors.

**How it showed.** A connected post saved reports, but never submitted its waiting emergency.

**Cause.** Each attempt first marks its entries as `unknown` in the file, and failed with that write.

**Fix.** The attempt goes on. An empty file records that all waiting entries can have been saved, so that a cancellation after a crash stays true.

**Test.** `OutboxApiTest.fullDiskDelaysNoEntryAndAllowsNoFalseCancellation`.

**Cost.** After such a crash, no waiting entry can be cancelled.
