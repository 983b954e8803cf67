# A cancelled outbox entry of a known id stayed a contact at peers

**Fixed.** Found by reading the code of [the local layer](local-layer.md).

**How it shows.** An operator at a cut-off post enters a position for a track that the picture has, and cancels the entry. The posts
that it still reaches show the entry as an unsaved contact until the outage has ended and the contact is stale. The picture is not affected.

**Cause.** Peers join the facts that they receive, so they cannot take one back. For an unknown id the post shares a drop instead. An
unsaved drop never applies to a saved track. The same holds for an unknown id that a sensor also reports.

**Fix.** A post keeps each sender's facts apart, and shares only its own. After a retraction its entries of that id replace its
earlier ones. Replacing always would be simpler, but a sender that restarts would then remove its own unsaved alert from its peers.

**Test.** `OutboxApiTest.cancelledEntryOfAKnownIdEndsItsContactAtPeers`.
