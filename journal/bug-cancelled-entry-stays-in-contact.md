# A cancelled entry stayed in a contact, or took a feed's contact along (CL10, CL18, CL26, RC4)

**Found by** an independent test of the clients and connectors, and a check of recorded client histories.

**How it showed.** A cancellation hid a device's unsaved emergency. The entry stayed at a peer that had reconnected first, or at
its primary, and its identity returned with a saved track.

**Cause.** Entries and feeds shared one position, a cancellation was imitated by a drop, and a connected post sent no retraction.

**Fix.** Manual entries are a part of their own under the stated id, which a cancellation replaces. Every reachable peer gets a
retraction for `expiry_seconds`.

**Test.** `OutboxApiTest.cancellationRestoresASensorsContact...`, `cancelledEntryDoesNotReturn...`, `AliasContactApiTest.cancelledEntryOfAnAlias...`
and `UnsavedFactsExchangeTest.connectedPostSendsARetraction`.

**Cost.** One small message per retraction and peer.
