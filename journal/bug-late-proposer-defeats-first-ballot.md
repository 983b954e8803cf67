# A member that proposed late defeated its partner's first ballot

Found by the project's own fault test, after unrelated changes of timing. Fixed. It was the remaining stall of R40.

**How it showed.** Among five geostationary posts and two radios, one post is cut from both other members of a shard. Ten seeds stalled for 3.3 to 4.0 s, and four of them for 4.6 or 5.2 s.

**Cause.** The cut post starts a prepare phase at 0.88 s, about 20 ms before its partner's first ballot leaves, and so defeats that ballot. It has its promises and its copy at 2.1 s.
In the same moment a datagram arrives over a detour, and its partners are only suspect again for 0.6 s. It therefore proposed at 2.7 s, when the partner had prepared again, and that partner's
grant came at 4.5 s. A sealed standby's verdict alternated in the same way, and with it its proposal.

**Wrong guess.** I had suspected a grace period or a deferral of `PartnerMonitor`, and planned that a member should not prepare while it would not propose. The member would have proposed when it prepared.

**Fix.** Within an epoch, a partner that has failed stays failed until it is better than suspect. The four slow seeds now take 3.9 to 4.0 s.
Two further causes, which made it 6.3 s, were [fixed earlier](bug-cut-path-delays-picture.md#an-owner-without-both-standbys-stalled).

**Cost.** A partner that is heard but does not hear this post is replaced in some cases in which it could have returned. That costs an epoch.

**Test.** `StallLimitTest.ownerIsCutFromBothStandbys`, with ten seeds.
