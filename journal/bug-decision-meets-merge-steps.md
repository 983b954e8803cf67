# REC9, REC10: a decision right after a saved merge or separation concerned the wrong ids

**Found by** an independent check of a record of requests, over geostationary links.

**How it showed.** After a `saved` merge, a drop, a cancellation or an amendment of the alias missed the primary (REC9). After a `saved` separation, a decision about the primary still reached the alias (REC10).

**Cause.** A merge is answered once its primary has accepted it, while the alias still takes its own requests. A separation was answered before its primary knew of it.

**Fix.** The last transfer of an operator's merge gives the other ids what was decided about the alias since the merge began. An automatic merge does not, because nobody can have seen it yet. A separation
is now answered once the post's picture shows that the primary has it.

| Option | Result |
| --- | --- |
| Answering a merge only after its last step | Rejected by reasoning. A third save does not fit into the 5 s of a result between geostationary posts. |
| The primary copies only the decisions from before the separation's time | Rejected by reasoning. It keeps only the latest amendment and drop, so the alias would lose the earlier ones. |

The same check saw a merge ignore the alias's later manual position, which a repetition of the entry then showed. A transfer now treats it as placed by hand.

**Test.** `MergedIdsOrderTest.decisionAboutAnAliasThatIsStillMergingReachesThePrimary`, `decisionAboutThePrimaryAfterASavedSeparationLeavesTheAlias` and `MergedIdsTest.mergeTakesTheLaterManualPositionOfTheAlias`.

**Cost.** A separation's result takes a second save, as a merge's does. It is `unknown` while the primary's shard is unreachable, although the alias is already shown.
