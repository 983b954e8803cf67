# A cancelled outbox entry of a known id stays a contact at peers

**Open.** Found by reading the code of [the local layer](local-layer.md).

**How it shows.** An operator at a cut-off post enters a position for a track that the picture has, and cancels the entry. The posts
that it still reaches show the entry as an unsaved contact until the outage has ended and the contact is stale. The picture is not affected.

**Cause.** Peers join the facts that they receive, so they cannot take one back. For an unknown id the post shares a drop instead. An
unsaved drop never applies to a saved track. The same holds for an unknown id that a sensor also reports.

**Fix to build.** Keep each sender's facts apart at the receiver, so that a sender's entry replaces its last one. An empty entry must
then be sent, and be told apart from that of a post which has reconnected.

**Test.** `OutboxApiTest.cancelledEntryOfAKnownIdEndsItsContactAtPeers`.
