# A post that missed a revocation accepts the token (K42, the rest of N22)

**Found by** the independent test of the operator's tools.

**How it showed.** A post that was stopped or cut off during a revocation, or a new machine with an older bundle, accepted the
token until it reached a peer. An administrator at that post could do nothing, because a revocation needed a quorum.

**What cannot be decided.** Take two runs in which a post is alone, and revoke the token elsewhere in only one of them. The post has
the same disk and the same inputs in both, and must serve its picture in the run without the revocation. Tokens with a lifetime
would only bound the exposure, and would lock the operators of a cut-off post out when it ends. The guarantees state this limit.

**Fix.** Any post takes the revocation of a credential at once, stores it, and submits it until a quorum has decided it.

- One that the authority has signed is final, so posts pass it on without a quorum (`RevocationGossip`). Each verifies it first.
- One that only a token requested holds at that post alone. If it spread, a stolen administrator's token that the majority has
  revoked could lock everyone out from a post that has missed this. The proposal names the requester and is checked against the
  roster that it extends, so a returning post cannot get it decided before it learns of the requester's revocation. The post then
  discards the request.

**Options.** The transport could have carried the gossip, but only the link layer reaches a post through another one or on a second
bearer. The record log could have stored it, but is lost with `state/` and takes no write on a full disk.

**Tests.** `RevocationHistoryTest`, `RevocationTest` and `PostProcessIT.postThatMissedARevocationTakesItFromTheAdministrator`. The
last was an expected failure that required the undecidable answer. It now shows both histories: the post accepts the token until the
administrator repeats the revocation there, and refuses it afterwards, also after a kill.
