# A post that missed a revocation accepts the token (K42, the rest of N22)

**Found by** the independent test of the operator's tools.

**How it showed.** A post that was stopped or cut off during a revocation, or a new machine with an older bundle,
accepts the token until it reaches a peer.

**Cause.** The revocation is only in the newer roster, which the post cannot know.

**Fixed in part.** One peer now suffices even if it [was added during the outage](bug-added-posts-unknown.md).

**Why the rest has no fix.** Take two runs in which a post is alone, and revoke the token elsewhere in only one of them.
The post has the same disk and the same inputs in both, so it gives the same answer. The brief requires it to serve its
picture in the run without the revocation, so it serves it in both. Tokens with a lifetime would only bound the exposure,
and would lock the operators of a cut-off post out when it ends.

**Test.** `PostProcessIT.postThatMissedARevocationRefusesTheToken`, which is expected to fail.

**Cost.** None.
