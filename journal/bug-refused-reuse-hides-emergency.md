# A refused `new_track` hid an emergency (CN1)

**Found by** an independent test of the clients and connectors.

**How it showed.** At a cut-off post, the refused report's contact replaced the track without its saved emergency, and TAK clients got a cancellation. Nobody retries such a report,
so the contact outlasted the outage.

**Cause.** The local admission applied the reuse as an owner does, and marked the id's saved and unsaved alerts as ended.

**Fix.** A contact takes a client's reuse as it takes a feed's, which ends no alert. Filtering the ended copies in `ContactView` was rejected, because an unsaved alert would still have ended.

**Test.** `LocalLayerApiTest.refusedReuseOfAnIdEndsNoAlert`.

**Cost.** The contact shows the earlier object's alert at the new position.
