# A member that proposes late defeats its partner's first ballot

Found by the project's own fault test, after unrelated changes of timing. Open. It is the remaining stall of R40.

**How it shows.** Among five geostationary posts and two radios, one post is cut from both other members of a shard. Most seeds stall for 3.3 to 4.0 s, and some for 4.6 or 5.2 s.
Which seeds do so changes with any change of timing.

**Cause.** The cut post starts a prepare phase at 0.88 s, about 30 ms before its partner's first ballot leaves, and so defeats that ballot. It has its promises and its copy at 2.1 s, but proposes
only at 2.7 s. The partner has prepared again by then, and its grant comes at 4.5 s. A new owner needs one more hop to save. The cut post probably waits for a grace period or a deferral of
`PartnerMonitor`; that was not confirmed.

**Done so far.** Two further causes, which made it 6.3 s, are [fixed](bug-cut-path-delays-picture.md#an-owner-without-both-standbys-stalled).

**Not tried.** A member should not prepare while it would not propose. That changes the timing of every double loss.

**Test.** `StallLimitTest.ownerIsCutFromBothStandbys` passed with its three seeds by chance. It now has ten seeds and the same bound, and is an expected failure.
