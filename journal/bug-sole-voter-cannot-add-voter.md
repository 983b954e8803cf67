# A sole voter with other members could not add a voter

**Found by** an independent test of the operator's tools.

**How it showed.** With one voter and a non-voter, `add-post` always failed with "the new roster needs a quorum of 2
voters, but only 1 are reachable".

**Cause.** A post cannot run before it is added, so the step from one voter to two never has a reachable quorum. The
check exempted only a post without any peer.

**First fix.** It exempted that step. Until the added post ran, there was then no quorum, so nothing was taken over.

**Fix.** The second voter is added as a *pending voter*, which does not count. The sole voter proposes its promotion once
it is active and reachable. The mark is in the roster, so it outlasts restarts, and a post that never runs can be retired.

**Why only this step.** A non-voter has merged its state under the old roster. That suffices while every quorum includes
the sole voter. With a third voter it need not, so one is refused while the second is pending.

**Regression.** An independent test of this fix showed that a sole survivor could not retire a pending voter that never
ran, because fewer than two posts would remain. That minimum now exempts a pending voter
(`ForcedRosterTest.soleSurvivorReplacesAnAddedPostThatNeverRuns`).

**Test.** `SoleVoterTest`. Two of its tests waited for two voters before the post ran; they now wait for its membership.

**Cost.** A third value of the roster's `voter` byte in protocol 6 and data format 3, and one more roster version.
