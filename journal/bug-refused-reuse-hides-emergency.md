# A refused `new_track` hid an emergency (CN1, OU17)

**Found by** an independent test of the clients and connectors.

**How it showed.** At a cut-off post, the refused report's contact replaced the track without its saved emergency, and TAK clients got a cancellation. Nobody retries such a report,
so the contact outlasted the outage.

**Cause.** The local admission applied the reuse as an owner does, and marked the id's saved and unsaved alerts as ended.

**Fix.** A contact ignores a client's `new_track`. The first fix took it as a feed's, which ends no alert. An independent test of that (OU17) then saw the alert without its marking, its
exercise flag and the officer's amendment.

**Tests.** `LocalLayerApiTest.refusedReuseOfAnIdEndsNoAlert` and `refusedDistantReuseOfAnIdIsShownAfterItsThirdReport`. The second fix had moved the first test's distant
position next to the track, which an independent review noticed (RW16).

**Cost.** A refused new object has the earlier one's values in the contact, and a distant one needs three reports to be shown.
