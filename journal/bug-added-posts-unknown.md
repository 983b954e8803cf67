# A post that missed an add-post ignored the added post

**Found by** an independent test of the operator's tools.

**How it showed.** A post was cut off while posts were added. Afterwards it reached only those, and although together
they were a majority, they had no quorum.

**Cause.** A post accepted a handshake only from a key in its own roster, and a new member could not prove its key.

**Fix.** `add-post` signs the cluster's id, the roster version, the post's id and its transport key with the authority's
key, and writes that to `transport.cert` in the bundle. The post sends it with initiations that stay unanswered. A post
that lacks the id completes the handshake, fetches the sender's roster and learns it as a decision. It accepts nothing
else from the sender before that. The certificate counts only at a post with an older roster of the same era, because a
post that was added on the other side of a `force-roster` could otherwise never be revoked.

**Rejected.** A signed roster in the bundle would have to be sent before any handshake, so without encryption.

**Tests.** `PostProcessIT.postThatMissedAnAdditionLearnsTheRosterFromTheAddedPost` and `AddedPeersTest`. The simulator
has no handshakes and only models the transfer, so `OutdatedRosterTest` shows that the protocol continues after it.

**Cost.** An added post sends about 140 more bytes with each probe of a peer that it has not reached since its start. A
post that an earlier release or the bare API added has no certificate.
