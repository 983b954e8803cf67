# Scenarios of correlated faults, and figures per fault

A p99 over 300 s hides an outage of 5 s, and the lab's latency figures exempt every post during a partition. So `area-jamming`
would have measured almost nothing.

| Question | Options | Choice |
| --- | --- | --- |
| The form of the figures per fault | An array in `result.json`; numbered keys | Numbered keys, because the file is documented as flat |
| Whose reports they count | All; those of healthy posts | Healthy posts, including the quorum's side. A jammed post's refusals would otherwise decide every figure. |
| Half a core in `cold-start` | A `limit-cpu` fault; a key | The key `cores_per_post`. A fault makes every post unhealthy, which would switch the stall check off. It applies once the posts are ready. |
| A stall after two losses | From the first; from the later | Both: `shard_stall_max_ms` and `shard_stall_since_loss_max_ms` |
| Consoles of a post with a backup radio | Those of a fast post; those of a radio | A radio's. An unfiltered console with priority watches every track, which no radio carries within 2 s. |

`narrow-links` has no fault, because "field" names only links and load. The load has no alerts or decisions, so `bearer-loss`
does not measure their priority; the [promise check](promise-check.md) does. Its figure omits the final jam of all satellites.

With pairs, in the simulator at seed 1:

| Scenario | Scale | Result |
| --- | --- | --- |
| `area-jamming` | 0.03 | 2.7% of healthy posts' reports failed, and their p99 was 46 s. One jam of a pair caused most of it. |
| `double-loss` | 0.03 | All targets were met, because the seed drew 2.9 to 4.4 s between the kills, which is after the takeover. Use several seeds. |
| `bearer-loss` | 0.2 | The slowest failover took 9.8 s, and one shard stalled for 6.9 s. |

## Reports that change only the identity

The checker compared the position of every saved report. It now compares the identity if `position_applied` is false, and
`renaming_share` adds such reports to `smoke`. **Wrong guess:** any later report with the shown value first excused a difference.
A sensor's next report always has the old label again, so that excused everything. The later report must have been sequenced first.
