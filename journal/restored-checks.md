# Restoring the checks that had been eased

A model that wrote none of these tests restored them, and compared every checker and invariant with `cff2d20a`.

## Eased during the first fixes of 0.5.0

| Check | Now | Result |
| --- | --- | --- |
| `DegradedLinksTest` | A third test has the 95% from 25 s after the fall again. | It fails for seeds 1 to 4, and is an expected failure of [the open bug](bug-slow-link-results-unknown.md). About a third of the reports end `unknown` from 24 to 38 s, so the loss begins with the copies, up to 7 s before the first grant. |
| `TrackChecker.followsSeparation` | The tombstone needs [evidence of a merge](cause-of-a-drop.md). | Passes |
| `Separations` | A fall needs an alias's return within 12 s. Each step of a separation or a repeated merge explains one unchanged version within 12 s of it. | Passes |
| `MergesConverge` | Each post must show each label at least once while it waits. | Passes |
| `TrackMembers.hasPositionLeft` | An active link must have ended or restarted, or an inactive one must have appeared. | Passes |
| `ApplyQueueTest` | No poll of the first backlog may apply more than one shard. | Passes. All 32 turns start together, so they cannot shrink. One shard was also the smallest round of 0.4.0, whose first round was longer. |
| `TakeoverTimeTest` | A stall is required whenever the owner has a role, and a new case loses it 10 ms before its last handoff. | Passes |
| `BacklogHoldTest`, `RadioCatchUpTest` | They have a link that is never idle, and a voter with the earlier 4 s. | Pass |
| `SuspendedPostTest` | It checks the stated lag every 10 ms from the resume on, where `LagIsReported` checks once a second. | Passes. The correction takes 130 to 1,330 ms in seeds 1 to 30, because it waits for every peer's heartbeat. So 250 ms held for seed 2 by chance, and one seed must still reach it. |
