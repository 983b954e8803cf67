# The lab reports a stall while a shard's only ingress does not count as healthy

**Found by** `chaos` at full size, with seed 91002, at `b3491fec`. Fixed (R56, R58). The defect was in the lab's checker.

**How it showed.** `SHARD_STALLED` said that shard 70 had saved no report of a healthy post from 185.769 to 211.618 s. It is a home
shard of the radio `swift`, and had been handed back at 184.4 s. No further epoch was decided.

**Cause.** `StallAnalyzer.findStalls` discards the reports of unhealthy posts, also the saved ones. After one failed report, it counts
the time until the next remaining save as a stall, even if no report remains in between. The sensors of a home shard submit at its home
post while that is connected. `cut pipit swift --one-way` lasted from 186.224 to 201.310 s, so `PostHealth` excluded `swift` until 211.310 s.
The standbys stayed healthy, so `mustSave` held.

**Evidence.**

- The reported stall ends 308 ms after `swift` counts as healthy again, which is the time of one save.
- No report that a healthy post received in the 30 s from 205.214 s failed, although the stall is said to last for another 6.4 s.
- The run's `shard_stall_max_ms` of 25,920 has the same form. It starts 0.5 s before a partition into two halves, in which no post
  is healthy, and ends 10.33 s after that partition. So the stall figures of a run with such faults can be too high.

**Not shown.** The history was not kept. So the failed report that starts the interval is inferred, and nothing proves that shard 70
saved the reports of `swift` throughout.

**Wrong guess.** The first suspect was the radio's relay, since a fast post was paused at 184.6 s. An owner computes its commits from
its standbys' notices and sequences its own post's requests locally, so neither needs its stream. A simulation had seven satellite
posts, two radios and 600 reports a second. It paused a fast post for 12 s just after the handback, and cut the path from the other radio.
The longest stall at the owner was 0.7 s if the paused post was no member (seeds 1, 3 and 5), and 1.7 s if it was the relay and
first standby (seeds 2, 4 and 6). The run's other faults and its load were not simulated.

**Test.** `HistoryCheckerTest.acceptsShardThatKeepsSavingWhileItsOnlyIngressIsUnhealthy`. Its shard saves a report
every second, and the checker reported a stall of 26.3 s.

**Fix.** A stall ends when the last of the posts whose reports failed in it stops being healthy, and another starts
with the next report of a healthy post. Counting the saves of unhealthy posts instead would be too lenient: it would hide an owner
that saves only its own post's reports.

The lab now also lists each stall of over 5 s that is no violation, with its reason. Both rules were [later tightened](cause-of-a-drop.md#stalls-r56-r58). The stalls of 28 and 60 s that `area-jamming` once had cannot be
explained afterwards, because their histories were not kept.
