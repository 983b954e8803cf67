# One history per id

**Problem.** Independent tests found over 40 wrong answers in merged tracks, with no fault. An id's reuse or end acted on the whole track, a request for an
alias became the primary's own, a removal did not travel with its alerts, one position was kept, and only the ingress checked a merge.

## Decision

The rules were first written as `TrackModel`: each id has its own history, and a decision is written into that of every id which was one track with it at
that time. The product keeps [its way of moving facts](merged-ids.md), and reaches the same result in these steps:

| Class | Rule |
| --- | --- |
| `SharedDecisions` | A decision is stored once, for the track's own id if it concerned that. Each alias gets its copy before facts move or a merge ends. |
| `MergeEndings` | A merge ends in two ways. Different objects return to their own positions. An id that ends leaves the position and the amendments. Both pass `SEPARATING`. |
| `IdReuse` | A reuse ends the facts of one id. |
| `IdPositions` | Each id has its latest position. |
| `MergeChecks` | The primary's owner compares the ids. |

## Cluster version 7

`computeView` has no version parameter. Stored facts keep the meaning that 0.4.0 gives them, and a removal with the new meaning is marked in its key
(`Event.Reach`). An alert that the old rule has ended thus stays ended, and nothing is converted at the upgrade. Under version 7, `LegacyRules` clears the
mark, the alias's position and the new parts of requests, and keeps observation times rising. Everything else is a decision of the owner whose result 0.4.0
reads alike. So R2, TR2, TR4, TR9, TR13, TR15, TR17, TR23, R13, CL22 and CL23 need the finalization.

## Options

| Option | Result |
| --- | --- |
| Each id stays in its own shard, and every post computes the merged view | Rejected by reasoning. It is closest to the model, but radios would carry every alias, and no owner would order a merged track's versions. |
| A copy of the old classes for version 7 | Rejected: about 2,000 lines twice, and a conversion that must not revive what the old view had ended. |
| Copying each decision to all ids when it arrives | Rejected: with 16 aliases a cancellation is 17 events in every version, and a transfer cannot tell a decision about two symbols from one about the merged track. |
| A separated position keeps the track's later time, and is marked stale | Rejected: ages and the history would still be wrong. The time falls instead, which only `MonotonicPicture`, `Replica` and the exporter had to learn. |

## The comparison

`TrackModelTest` runs 100 histories in each simulated cluster of three posts. A history has four ids in random shards and 60 random requests, 6 s apart:
reports with latency, alerts, `new_track`, merges, chains, separations, amendments and clearings that can arrive late, every kind of withdrawal, drops, and
repetitions at any post. A post restarts once, and some ids fall silent for the expiry time. Every post's picture is compared after each request. CI runs 200
histories.

It found five mistakes in the first version of this design: an alias of a reused alias lost its alerts, a replica kept a tombstone's old attributes, two
ways of losing an id's own position in a chain, and a reused tombstone that passed on outdated amendments. `MergeRaceTest` overlaps the requests instead,
and requires only that one id keeps its alerts and its amendment. It found four more.

The model leaves these open. `MergedIdsTest` scripts the first three.

- Contradictions, automatic merges, feeds' receipts, and validities other than the default.
- Which id's position a merged track shows, and an id's position after another id has ended.
- A drop that arrives late, and keys without a stated time.
- Requests within one merge's steps. A decision that the alias still takes concerns only the alias, unless an operator has merged it. A drop of the primary covers the alias from the merge's start.
- The reuse of a primary with several aliases. They become separate tracks, each with the amendments, until their address or an operator merges them again.
- Federates and forced recoveries, which have their own comparisons.
