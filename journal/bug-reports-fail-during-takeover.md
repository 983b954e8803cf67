# Valid reports fail while a lost post is replaced

K71 and K73. Found by the project's own fault tests. Partly fixed.

**How it shows.** A busy shard fails 15% of its reports in the 8 s after its standby is lost. The loss of one post with little
delay interrupts 31% of all reports for 1.7 to 3.6 s.

**Cause.** The unsaved backlog holds less than a replacement takes, and a report's deadline can pass meanwhile. Placement prefers
posts with little delay, up to a third of the reports for each.

**Partial fix.** The backlog holds twice as much while a standby that follows the log is replaced. In the simulator, the refusals fell from
15,804 to none. The test checks that before its expected failure.

**What remained.** About 7,200 reports, those of 1.2 s around the loss, still ended `unknown`. At a round trip of 1.2 s, a report that is
sent 0.6 s before the loss waits that long, 0.85 s until the standby is overdue, 2.4 s for the vote and 1.2 s for the new standby. That is
5.05 s, and its result is due after 4.5 s. Only a vote of one phase would fit, and the one ballot that needs no prepare phase is the standby's.

**Attempts.** In a later measurement, 2,029 of the test's 48,000 reports ended `unknown`. An owner that always keeps a prepared ballot lowered
that to 7. But it defeats the standby's first ballot, so the stall after an owner's crash rose from 3.8 to 5.0 s. A deadline of 4.9 s lowered it
to 8, but leaves the server 0.1 s of the 5 s within which it must answer. Both were undone.

**Fix.** Two changes of [replica groups](replica-groups.md#shorter-stalls) lowered the failed reports from 1,683 (measured with the first) to 5: what the
remaining members hold is saved with the grant, and the member that holds the highest ballot runs the vote.

**Still open.** The five belong to shards whose owner or second standby was the lost post. [Guarantees](../docs/guarantees.md#what-does-not-hold) has the
arithmetic. Two further designs were calculated for hops of 0.6 s, and not built:

| Design | Result |
| --- | --- |
| The ingress resends as soon as the owner is overdue, and the successor sequences during the vote | A report that arrives as its owner dies gets its result after 4.5 s with no processing time, which is the deadline itself. |
| Any two members may use the first ballot together | The second standby's loss needs one phase. But every vote then waits for the later of two detectors: with a geostationary owner and near standbys, 1.75 s in place of 1.3 s. |

**Undone.** The issue was closed as a physical limit for a while. The independent test objected: the second standby's case is a trade-off, and only the
original test has a load.

**Tests.** `ResultLimitTest.noReportFailsWhileALostPostIsReplaced` has the original assertion, and is an expected failure.
`onlyReportsOnTheirWayToALostMemberEndUnknown` allows `unknown` only in the window that the arithmetic gives for each role, which is empty for the first
standby. `busyShardRefusesNoReportWhileItsStandbyIsReplaced` covers the backlog.

## What fails in `double-loss`

A simulated double loss at full load failed 1,308 attempts, of which 1,000 belonged to two radios that lost their relay. The copy for a radio's third member took the uplink just as its backlog could leave.
That copy now waits 5 s. With that and the second backup relay, a like run failed 250. It killed the same two posts in the other order.

## A retry at the newest member (R51)

Half of those were `unknown` for another reason, and in a later run at the full load about 120 of 165. The second loss makes the newest member the owner, which has known the log for under 5 s.
It cannot tell whether a superseded retry was saved by its first copy, so it answered `unknown`.

From cluster version 8, its answer states for how long it has known the log. The ingress compares that with the request's age, and keeps `superseded` if the first copy is younger. Both are
durations, so no clocks are compared. A relay does not know the age of its radio's earlier copies, and such retries stay `unknown`. The test is
`ResultLimitTest.newestMemberSupersedesARetryThatIsYoungerThanItsLog`. The answer grows by one byte.

Making the older standby the owner would have avoided the case only where two members survive. Sending the tags of the last 5 s with each copy would take about 13 kB for a busy shard.

## The least time of a result (R88)

With a one-way delay of 0.6 s between all posts, against the deadline of 4.5 s:

| Lost member | The earliest affected report leaves at | Grant | Its result arrives at | Time | With the best further change that was calculated |
| --- | --- | --- | --- | --- | --- |
| First standby | -1.2 s | 2.4 s | 3.0 s | 4.2 s | |
| Owner, before it has sequenced | -0.6 s | 2.4 s | 4.2 s | 4.8 s | 4.2 s, if the ingress derived the result from the standby's notice |
| Owner, before its answer | -1.8 s | 2.4 s | 3.0 s | 4.8 s | 3.9 s, if the standbys answered retries before the vote |
| Second standby | -1.2 s | 3.3 s | 3.9 s | 5.1 s | 4.5 s without any batching, if two partners' promises replaced the prepare phase |

The last row decides the expected failure, and even a change of Paxos's quorums would not bring it below the deadline. None of the three was built. The results are true, and arrive within 5 s.

The test's busy shard also refused reports by chance: with nine seeds, three runs failed 628 to 10,219 reports, and the others at most 7. One lost datagram holds a log back for 1.3 s on a link without
repairs, and the backlog's limit was only 2.7 s of that load. A group of followers now always has the doubled limit. One of nine runs then failed 2,490, and the others at most 10.
