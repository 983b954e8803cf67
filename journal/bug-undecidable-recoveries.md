# R15, R16, R19, R27: recoveries whose two histories look the same

**Found by** a review of the manual and the journal. In each row a post gets the same inputs in both histories, which need opposite answers.

| Id | First history | Second history | What the product does | Tests |
| --- | --- | --- | --- | --- |
| R15 | Administrators on both sides force a roster with a token. One side should stop. | One side forces a roster rightly. The other is captured, and forces one with a token that it has seen. The first side must not stop. | Both raise `retired`. The authority's signed undo stops one. | `RunbookIT.mistakenForcedRosterIsUndone`, `RetiredPeerProbeTest` |
| R15 | A survivor stores a forced roster, and its answer is lost. The roster must stay. | The roster never reaches it, and the quorum returns. The roster should end. | The command fails, and says that each survivor adopts the roster later. | None for the failure itself |
| R16 | Most clocks step to a wrong time. Reports of the old time are true. | Most clocks were wrong and are corrected. Reports of the old time are false. | It follows the majority, raises `clock_skew` at the others, and expires nothing early. | `WrongClocksTest.stepOfClusterTimeExpiresNoTrackEarly`, `lastingStepExpiresTracksAfterTheirLifetime` |
| R16 | Most clocks are ahead at a cold start. The tracks are live. | The outage was that long. The tracks have expired. | It expires them reversibly. | `WrongClocksTest.trackThatAFastMajorityExpiredAtAColdStartReturns` |
| R19 | A site is cut off. Its home shards are current. | The others have also run `force-recover`. They are not. | The post is `cut_off`, and its overall lag grows with the outage. | `SiteTest` |
| R27 | Two of three voters start. They could decide. | One of them has an old image, and had decided an epoch with the third. They must wait. | It waits, and names the missing voter. | `CopiedDisksTest`, `StalledVoterTest` |

A rule for R15 such as "the larger side wins" would let captured posts stop the real cluster, which the manual promises that they cannot. A voter whose disk
blocks cannot store a vote, so for R27 it is the absent third. R19's other case, a group whose timeouts have grown, has not been reproduced.

Two parts could be decided, and are fixed: [the sole voter](bug-sole-voter-grants-twice.md) of R15, and [the slow clock of two](bug-two-posts-revive-old-track.md) of R16.
