# Posts that forced a roster by mistake can run as a second cluster (fixed in 0.4.0)

**Found by** an independent test of the operator's tools.

**How it showed.** Two of five posts forced a roster by mistake. They were stopped, the roster was undone, and the real
cluster retired them. When their machines started again, both sides were connected without an alarm, and the two saved
reports that the others never showed.

**Cause.** Each side has retired the other, and a post neither contacts nor believes a post that it has retired.

**Options.** Sending notices to retired posts changes nothing unless they believe them. They must not: a correctly fenced
majority can retire the survivors in the same way, and a captured post can claim it, which would stop the real cluster.
Only a statement that the authority signs could tell the sides apart, and the undo has no such message. It was not built.

**What was built.** A post with a forced roster probes one retired post every 15 s. A peer that has retired it answers with
the usual notice, and the post raises `retired` but refuses nothing. A cluster that was never forced, or whose only forced
roster was undone, sends no probe and ignores such notices, so no retired post can stop it or raise its alarm.

**What remains.** The second cluster still saves reports, and only its own posts raise the alarm. A probe reveals its source,
so a post sends none if it has left its roster's IP address or is behind address translation, and none to a post that
was not a member while it had that address, which `peers.json` records.

**Cost.** A forced cluster sends a few small packets every 15 s from each post, for ever. A captured post can raise its
alarm.

**Remedy.** The runbook now says to disable those posts, and any that were added on their side.

**Tests.** `RetiredPeerProbeTest` covers the alarm. `UdpTransportTest.oneOfTwoPostsThatRetiredEachOtherLearnsIt` is expected to fail.

## Fix in 0.4.0

The undo signs a revocation of the forced [history](history-id.md) with the authority's key. It uses the path of signed
revocations, so every post stores and gossips it. A post also sends it in answer to a retired post's packet or to a notice of
retirement. A post of that history or of a descendant exits with status 4, at every later start too. A starting post now probes
all retired posts at once.

Only histories that the directory has recorded as forced, and that fenced the named posts, are signed. Taking the successor of
the restored roster could name the running cluster, if the directory had missed a conversion or a restore.

A forced cluster that has moved to new addresses sends no probe, and is identical to one whose roster was forced correctly.
Its results carry another `history_id`. `FencedPostIT` and `RetiredPeerProbeTest.undoReachesThePostThatForcedTheRoster` replace
the expected failure, which required a post to believe an unsigned notice.
