# Posts that lack processor time stall shards and answer late

K28, K65 and K75. Found by the project's own fault tests. Open.

**How it shows.** A cold start of `field` on 18 cores had 75 stalls of up to 20.9 s and 10 false takeovers. On one-core machines,
a radio's saved-to-shown p99 was 17 s. A starved post answers later than 5 s.

**Cause.** A post takes roles and reports before its code is compiled, and admission limits only the use of links. Deadlines are
checked by the thread that is overloaded.

**Attempts.** A post whose inputs waited refused reports beyond 300 pending ones. That removed the six needless epochs of the simulated
start, but the stall stayed at 12 s, so it was undone. Delaying roles and readiness until the code is compiled was not tried.

A later attempt refused every new report while the post's inputs had waited for over 0.5 s, or over 0.25 s. With three seeds, that halved
the `unknown` results at the test's 0.02 core, but the stall stayed at 12 to 13 s. At 0.026 core it rose from 6.2 to 7.6 s to 7.7 to 10 s,
and the needless epochs remained. It was undone. The test's load exceeds the post's capacity throughout: the simulator charges 30 µs for each report
before the post sees it, and 5 µs for each shown update. The probed post gets about 550 reports and 2,000 updates a second, which take 26 ms of
its 20 ms. At 0.03 core, the stall is 3.4 s. The limit also begins only after the posts are ready, so a later readiness cannot be measured there.

On 16 cores of which the host took about 16%, `field` and `chaos` were late throughout, and shards saved nothing for up to 270 s. A later
start would not help there. The probable cause is that the logs alone fill an owner's time, and ingresses send nothing to a peer whose
acknowledgements are 2 s late. In `radio-brigade`, 21 of 30 stalls began in the first 15 s.

**Test.** `StallLimitTest.clusterStartsUnderLoadWithLittleProcessorTime` (12 s) and
`ResultLimitTest.postWithLittleProcessorTimeAnswersWithinFiveSeconds` (17 s) are expected failures. The simulator has no compiler,
so a limit on processor time stands for the cold start.

**Deadlines outside the protocol thread.** The 5 s began when an event loop read a request, and only the protocol thread refused
what had waited. Now a late loop's delay counts twice, for the way in and the way out, and the HTTP and feed threads refuse
expired requests themselves. Four real posts on three cores carried 4,000 reports/s, and one had a twentieth of a core for 30 s:

| Build | `MISSING_RESULT` in each run | Slowest result |
| --- | --- | --- |
| Before | 14,228; 8,859; 5,870 | 9.9 s |
| With 503 and no parsing once a loop is 1 s late | 3,595; 1,831; 5,374 | 9.3 s |
| With `refused` results instead (chosen) | 3,290; 4,180; 3,179 | 9.9 s |

The first two rows alternated, and the third ran afterwards, all on a busy machine. Parsing makes no measurable difference, so the
API keeps its result per report. The bound is still missed. In one run, requests that were saved were answered after 9.8 s, so the event
loops did not run for seconds. They got 250 of the process's 1,250 ms, and the compilers 400 ms. No deadline helps a thread that is not
scheduled; lower priorities for the other threads were not tried.

**Yielding to the event loops.** Under a control group's quota, every runnable thread gets the same share on a machine with free cores,
so priorities do nothing. `StarvationMonitor` detects a process that gets under 0.15 core while its protocol thread is slow. Four real
posts carried 60,000 tracks and 20,000 reports/s on four cores, and one with 1,300 reports/s and 13 consoles had a twentieth of a core for
30 s. Each row adds to the one before it, and each value is one run:

| Build | `MISSING_RESULT` | Slowest result, s | Longest stall, s |
| --- | --- | --- | --- |
| Before | 14,885 | 10.0 | 2.6 |
| Results time out after 0.5 s; the protocol and fan-out threads sleep while a loop is late | 5,956; 7,096 | 6.8; 8.1 | 4.8; 3.3 |
| The post says `cut_off` and sends no stall heartbeats; the fault comes 25 s later | 0; 7,151 | 4.7; 7.2 | 4.2; 3.7 |
| Rejected: the protocol thread does not yield at first, so that it can announce its impairment | 7,098 | 8.7 | 3.1 |
| **Chosen:** while a loop is late, reports get 503 without parsing, and new connections are closed | 0; 344; 601 | 4.7; 6.0; 5.5 | 4.3; 2.3; 2.9 |

The two compilers still take 15 to 22 of the 50 ms a second, and one collection stops the process for up to 2.6 s. The JVM can pause neither,
so the bound can still be missed by a second. The lab's sensors leave a post that closes their connection, which is part of the last row's gain.

At half a core nothing is starved, but results came after up to 5.7 s (105 and 229 violations), because a collection or a throttled period
followed the deadline. A request now also reserves its loop's longest recent delay, and two runs had none late. [cold-start.md](cold-start.md)
has the warm-up.

**Shedding, and one processor.** [overload.md](overload.md#degrading-under-a-quota) has the later work. No result was missing in 14 full-size runs, nine of them
`cold-start`, nor in three runs of four posts in which one had a twentieth of a core; the slowest result took 4.8 s. A collection under such a quota can still
outlast the deadline. `cold-start` [now passes](cold-start.md#the-warm-up-must-finish), but posts without a warm-up still stall, so the issue stays open. Both simulator tests still fail, because the simulated host has neither the server's
input queue nor its timer.

**A slow post regained its home shards (R36, fixed).** In [`division-400k`](where-the-time-goes.md), an owner with half of its processor time lost its shards, got its home shards back 12 s later while it was
30 s behind, and stalled them again for up to 7.8 s. Placement gave no role to a post that announces a lag, but it ignored all lags once most fast posts announced one, because the cause is then
probably at their sources. A post now gains no role while its lag exceeds twice the median one. `LaggingHomePostTest` failed before that. It scripts the announcements, because decoding takes no time in the simulator.
`division-400k` was not run again.

**A slow post never drained its backlog (R29, fixed; R46 and R91, improved).** The project's own runs of 96 posts found it. The post decoded on its protocol thread alone, and stored each compacted update as a whole state.
[time-scale.md](time-scale.md) has the causes, the changes and their cost. `ApplyQueueTest.pollDoesNotWaitForTheDecodingThreads`, `UnstoredChangesTest` and `StateHistoryTest.movesThatSkipVersionsAreNotIrregular` test them.

**Still open at 96 posts.** A post with a quarter of the speed can stall its home shards for 7 to 9 s. One that had even less took its lag for a slow link, chose relays and renewed its sessions; that was not traced.
