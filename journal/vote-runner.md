# Who runs a vote

Ownership and consensus had 9,100 lines, and nine rules decided who prepares and who proposes. A radio left its vote to another post by
one mechanism, and a member by a second. All figures are simulated, from single runs.

## Designs that were calculated and not built

| Design | Gain | Why not |
| --- | --- | --- |
| The voters accept the first ballot once two members have sent the same value. | No runner and no delegation. Every single loss needs one phase. | The vote waits for the later of two detectors. With a geostationary owner and line-of-sight standbys, that is 1.75 s in place of 1.3 s, and it doubles a radio's requests. |
| Each member has a token, and gives it to the nearest survivor when it suspects the third. Two tokens own the first ballot. | 0.6 s after a geostationary second standby's loss | It costs 0.28 s after any other loss there, and keeps the delegation. |
| A candidate receives the owner's entries like a standby. | About 55 lines | Each copy would restart the shard's codec for every follower. |

So the first ballot keeps its fixed owner, and the rules around it were merged.

## What was deleted

| Rule | What does its work now |
| --- | --- |
| A radio's `ProposalRequest`, the broadcast through a delegate, and the new relay's prepare phase with its reserved round | The runner is chosen among the members and the candidates, and is asked to prepare. |
| The owner prepares while the second standby looks strained, by seven conditions. | A member with a stalled disk runs the vote that removes it, because proposing needs no disk. |
| A member repeats a silent proposer's accept request. | The voters tell the members what they accept. |
| A delegated removal binds its author. | Only a proposal that names a candidate is final, so a survivor that is left alone starts its copy at once. |
| Each stream and each copy manages its own senders. | One `ShardSender` per shard |
| Each message states its type twice. | `@SentAs` |

**Wrong step.** The owner's early prepare phase was first kept with one simple condition, a lag of 1.5 s behind the other standby. One lost
datagram between geostationary posts meets that. Owner and standby then took the ballot from each other every 5 s, and `ResultLimitTest` had 223 refusals.

## Each change's own gain

| Cause in the trace | Change | Gain |
| --- | --- | --- |
| The reports that had waited for a takeover left as one link message, which is delivered only as a whole. | Link messages of about one datagram | Takeover in `brigade`, at a fifth of its load: 1.95 to 1.86 s; the floor is 1.8 s. |
| A post that heard 6 of 9 fast posts, but no radio, took itself for the minority and waited 6 s. | Most fast posts count as a majority. | `partitionCutsOffOneMemberOfSeveralPairs`: from 8.8 s to under 5 s |
| A retry that the previous epoch had saved waited for the first commit of the new one. | It is answered at once. | `confirmedSavesContinueWhenASuccessorIsLost`: from 5.3 s to under 5 s |
| A geostationary relay ran both phases among radios. | In a quorum of radios, a radio runs an urgent vote. | `radiosAreJammedInAClusterOfMostlyRadios`: from 5.04 s to under 5 s |
| The new owner had not seen the failure, and gave the shard back after 0.4 s. | A removed member counts as unstable. | `radioReachesOnlyRadios`: from 5.2 s to under 5 s |
| The backlogs of the first shards filled the radio's link ahead of the last shards' start. | They grow only while that link has room. | `radioBecomesTheOnlyStandbyAfterACrash`: from 5.4 s to under 5 s |
| Each copy took half of the same uplink. | One pace for all copies | Not measured by itself |

## What stands in the way of less code

The two packages have 8,560 lines in place of 9,140, and these changes took about 600 from core, against an aim of 1,400. About a third of what remains is imports, fields and constructors,
which [a shared context](core-structure.md) would shorten and was rejected for a reason. Each remaining rule of `PartnerMonitor`, `Placement` and
`RequestQueue` was added for a stall that a test still covers. Five of those tests have missed their bound by under half a second after unrelated changes.
