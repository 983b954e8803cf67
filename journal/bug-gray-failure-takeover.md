# A post that is heard but does not work is replaced too late

K51 and K52. Found by the project's own fault tests. Fixed in 0.4.0.

**How it shows.** Over geostationary links, a post that only sends, or that is starved of processor time, stalls its shards for
5.1 to 7.4 s.

**Causes.** Message traces showed four.

- A post that received nothing knew after 1.2 s that it was impaired, but told only the neighbours that it still heard. Its partners
  were the first that it stopped hearing.
- A starved post needed four slow polls for its verdict, each of which could take a second.
- It announced the verdict one poll later.
- An owner started its prepare phase only once its standby was suspected.

**Fix.** An impaired post tells all neighbours, on the control channel and in the same poll. Two intervals of 0.5 s in quick succession are an
impairment. An owner prepares while its standby is overdue and a quorum is still heard (`EpochPreparer`).

**Test.** `StallLimitTest.relayHasAGrayFailure`. A relay that only sends stalls shards for 3.7 s instead of 5.2 s, and a starved one for
up to 4.5 s instead of 6.5 s.

**Cost.** A needless prepare phase defeats the standby's first ballot. The standby prepares again after 10 s, and a takeover takes
one more round trip until then.

## On real posts

K51's script still had gaps of 5.1 to 6.6 s on four cores. Its faults follow each other while roles move back, whereas the simulated
tests failed a post of a settled cluster. Traces of the votes, and a run with a post that only sends, showed these causes.

| Cause | Fix | Test in `StallLimitTest` |
| --- | --- | --- |
| The standby was lost while the owner had offered the shard. The successor's prepare phase rejected the owner's, which backed off for up to 2.2 s. | The owner withdraws the offer, and skips the successor's round. | `standbyIsLostDuringAnOffer`: 6.1 s before |
| The successor proposed the lost standby again, and needed a second vote. | It waits for a heartbeat, and keeps no standby that has missed two. | The same |
| An owner that only sent won its own vote unknowingly. It stayed reachable, so no post searched for the log: 12 s on real posts. | Its report of silence starts the search. | `ownerOnlySendsAfterItsOwnProposal`: 10 s before |
| A standby that only sent lost its references before it had confirmed its impairment, and its owner did not prepare early. | It keeps them for a second, and its report of silence starts the prepare phase. | None fails: 4.2 s instead of 4.9 s |

The simulator also has no processing time. On four busy cores, the first takeover of a process took up to 0.8 s longer, which is all of
the margin of a standby's replacement; see [processor overload](bug-processor-overload.md).

## Still open

- After these fixes, a run of K51's script on four overloaded cores had gaps of 5.5 and 5.9 s. In the longer one, a radio owner replaced
  its standby, which took 5.3 s. That vote was not traced, and no test shows it.
- An owner that stops receiving during its own prepare phase has defeated its standby's first ballot, and the shard stalls for up to
  5.6 s (`StallLimitTest.ownerOnlySendsDuringItsPreparePhase`, an expected failure). One fault at the end of that vote took 6.1 s. The standby
  cannot prepare as soon as the owner reports silence, because after a one-way cut that would defeat a healthy owner's vote.

## Fix in 0.4.0

The members of a [replica group](replica-groups.md) leave a vote to one of them and count its acceptances themselves, and
the two survivors need no copy. The expected failure now passes, with 4.3 s. It was not measured on real posts.
