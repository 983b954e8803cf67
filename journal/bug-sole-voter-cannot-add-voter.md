# A sole voter with other members could not add a voter

**Found by** an independent test of the operator's tools.

**How it showed.** With one voter and a non-voter, `add-post` always failed with "the new roster needs a quorum of 2
voters, but only 1 are reachable".

**Cause.** A post cannot run before it is added, so the step from one voter to two never has a reachable quorum. The
check exempted only a post without any peer.

**Fix.** It exempts exactly that step. The check protects availability only: the old quorum still decides the roster,
and it intersects the new one. In every larger roster, the present voters can form the next quorum.

**Test.** `SoleVoterTest.soleVoterWithOtherMembersAddsVoter`.

**Cost.** Until the added post runs, there is no quorum: intact pairs keep saving, but nothing is taken over. If it
never runs, the remedy is `force-roster`. That is open, and `lostMemberIsReplacedBeforeTheSecondVoterStarts` is
expected to fail. Adding the post as a non-voter and promoting it once it runs was not tried.
