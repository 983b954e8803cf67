# The loss of a post during a move stalls the shard for over 5 s

K48 and K57. Found by the project's own fault tests. An independent check of a record reproduced K48. Fixed in 0.4.0.

**How it shows.** On real posts, a successor that was lost while it received a shard stalled it for 7.8 s. An owner that is lost
during its own proposal has the same effect.

**Cause.** The lost post's vote must be completed before another can start. That began only when the loss was detected, and a search
for the log and a whole second vote followed. At a round trip of 1.2 s, those exceed the bound.

**Fix.** The post that would continue collects the votes of a move from the start. The standby that a successor proposes monitors it,
and takes over from the proposed copy. That copy has every saved update, because the previous owner stopped before it sent its log;
`model/takeover.pml` checks this.

**Wrong step.** With the early votes alone, one case took 10 s. The replaced standby knew the grant before the owner was overdue, and so
waited for the cluster's timeout before its search. It now also searches if the owner becomes overdue without being heard again.

**Test.** `StallLimitTest.successorIsLostDuringAHandoff` and `ownerIsLostDuringItsOwnProposal`. Both had counted only the saves whose
results reached the client, so the results that were lost with the post added up to 2 s in which the shard did save. They now measure
the time from the crash to a confirmed save, as the other tests do, and also the longest time between two shown updates.

**Still open.** A client can go 6 s without a `saved` result, because the results of the last saves are lost with the post. The earlier
tests remain as the expected failures `confirmedSavesContinueWhenAnOwnerIsLostDuringItsProposal` and `confirmedSavesContinueWhenASuccessorIsLost`.

**Attempt.** A retried report gets its lost result from the next owner only within its deadline. A deadline of 4.9 s instead of 4.5 s
changed one of the 24 cases by more than 0.15 s, and left the worst at 6.0 s, so it was undone. In those cases the shard does save within
5 s. The standby would have to answer the ingress itself, which was not built.

**Cost.** A planned move between fast posts sends its accept requests twice. The margin is small: the worst simulated case takes 4.98 s.

## Fix in 0.4.0

A move of a [replica group](replica-groups.md) names only posts that hold the log, so no search follows a loss, and the
members learn the vote without its proposer. Both expected failures now pass. The margin is small: 4.9 s at worst.
