# A post that missed a revocation accepts the token (K42, the rest of N22)

**Found by** the independent test of the operator's tools.

**How it showed.** A post that was stopped or cut off during a revocation, or a new machine with an older bundle,
accepts the token until it reaches a peer.

**Cause.** The revocation is only in the newer roster, which the post cannot know.

**Fix.** None. The post could only refuse every token while it is alone, which would break the promise that a cut-off
post serves its picture. Tokens with a lifetime would bound the exposure.

**Test.** `PostProcessIT.postThatMissedARevocationRefusesTheToken`, which is expected to fail.

**Cost.** None.
