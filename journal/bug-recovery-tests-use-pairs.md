# R71, Y4, Y5, Y8: recovery was tested and described for pairs

**Found by** reviews of the tests and of the manual.

**How it showed.** The tests of recovery ran with `standby_count = 1`. `drain-post` did not wait for a second standby, and `force-recover --dry-run` omitted it.
The help of `force-recover` spoke of two posts, and that of `bootstrap` omitted the voters. The runbook did not say why a full disk counts as lost although it votes.

**Fix.** Nine classes now run with one and with two standbys, and so do the pair cases of `ForcedRosterTest` and `WrongClocksTest`. They found no defect.
Both commands use all standbys, and the texts are corrected. `RunbookIT` takes each command from `docs/operations.md` and runs it on real posts.

**Tests.** Those classes, and `AdminCommandsTest.drainWaitsForASecondStandby`.

**Cost.** The time of those tests.
