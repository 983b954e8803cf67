# What the lab accepts as the cause of a drop or a stall

## Drops

The loads request no drop, so a track ends only by its expiry or as an alias. A stream's drop record does not say which. The first check
accepted the drop of any id that could be an alias, and with `auto_merge` every id can.

| Option | Verdict |
| --- | --- |
| Require a result that names the primary. | It misses an id that is merged after its last report, or again into the same primary. |
| Record each primary's `merged_ids`. | The binary stream, which the lab's consoles read, lacks them. |
| **Accept that result, or a step of the merge at a possible primary.** | Chosen. |

A step is a version that no saved report explains, within 12 s of the tombstone. A possible primary has a smaller id, and is of the same object or, with
`auto_merge`, within 10 km. The same evidence now limits every other exemption for merges: a fall, an unchanged version, a superseded position, and the earlier
date of an alias's drop. A merge that a fault interrupts for over 12 s, and that no result names, would be a false alarm. None has occurred.

The history omits unsampled tracks and those of alerts and decisions. Each console now checks their drops itself, and a final picture must have each saved
alert. That part runs only on real processes. With merges and `history_sampling`, a drop whose primary can be unsampled still passes.

`multi-sensor` now has alerts and manual entries beside its merges. They create tracks of their own, so only the simulator's `MergeWorkload` and
`TrackModelTest` put alerts on merged ids. A simulated run with `--scale 0.08 --duration 150` had 85,680 reports, no violation and no failed alert.
Four real posts with 400 objects and one kill had no violation either. Ten of their alerts and entries failed, all at the restarted post in the 4 s before its process was
connected. The figure had exempted a post only until its restart began, and now does so until it is connected or cut off. An independent review (RW9) added a limit of 60 s,
because a post that never connected was exempt for the rest of the run.

**Tests.** `MergeCheckerTest` has an accepted and a rejected history for each rule.

## Stalls (R56, R58)

Each excuse must say why no member could continue. Two did not, and one rule was easier than in 0.4.0.

| Before | Now |
| --- | --- |
| "No quorum was healthy" excused any stall. | An intact group must save without a quorum, as the guarantees say. The excuse needs an unhealthy member, and names the group. |
| "No grant was known" excused any stall. | It needs an unhealthy post. |
| A stall ended at the fault of its last ingress, so failures at two posts in turn could split 8 s into two parts under 5 s. | It ends there only if the shard then saved any post's report, or no healthy post submitted for 5 s. |

**Tests.** `HistoryCheckerTest.findsStallOfAnIntactGroupWithoutAQuorum` and `joinsTheStallsOfTwoIngressesUnlessTheShardSavedBetweenThem`.
