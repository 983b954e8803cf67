# The checkers were weaker than the promises (K82, K89 to K92)

**Found by** a review of the project's records.

| Id | Weakness | Now |
| --- | --- | --- |
| K82 | A missing result was excused under `limit-cpu`, and counted only after 10 s. | Any result after 5 s from a running post is `MISSING_RESULT`. `HistoryCheckerTest` has both cases. |
| K89 | One `unknown` drop excused a track's absence for the rest of a seed. | It excuses only versions that were observed at most 5 s after it, as the track rules permit. |
| K89 | A track could be absent 3 s before its expiry. | The tolerance is 0.5 s, for the error of the owner's cluster time. |
| K89 | `ShownOnlyWhenSaved` exempted tombstones. | A shown tombstone needs a tombstone on two disks between the replaced version and its own. An expired track and a generation's lowest version stay exempt. |
| K89 | It accepts a synced successor state. | Kept: a new standby gets only each track's newest state, which includes the earlier one's effect. |
| K89 | No post is added while a destroyed one votes. | Kept: the simulated administrator retires a destroyed post first. This is a gap in coverage. |
| K90 | A drop that a console never received counted as shown in 0 ms. | Already corrected in `ConsoleReplay`: it is never shown if the console held the track, and not expected otherwise. |
| K90 | A missed target does not fail `lab run`; a post is exempt from the figures during its own fault; liveness is checked per shard. | Kept. The 2 s are a figure and a target there, not a violation; the simulated tests of the known issues assert them. |
| K91 | Two corrections of the independent checker were not reviewed. | Both agree with the sources of `574c381`: it has no `valid_s`, and collects a tombstone, with its amendments, after twice the expiry time. The record itself no longer exists. |
| K92 | The field load limited each radio to 200 reports/s. | `field`, `field-no-accuracy`, `gray-failures` and `partition-churn` give each radio its whole share. |

The stricter invariants found no defect in seeds 1 to 2,000.
