# Valid reports fail while a lost post is replaced

K71 and K73. Found by the project's own fault tests. Open.

**How it shows.** A busy shard fails 15% of its reports in the 8 s after its standby is lost. The loss of one post with little
delay interrupts 31% of all reports for 1.7 to 3.6 s.

**Cause.** The unsaved backlog holds less than a replacement takes, and a report's deadline can pass meanwhile. Placement prefers
posts with little delay, up to a third of the reports for each.

**Attempts.** None in this version.

**Test.** `ResultLimitTest.busyShardRefusesNoReportWhileItsStandbyIsReplaced`, an expected failure: half of 48,000 reports fail on
links of 2 Mbit/s. No test fails for the placement alone, whose interruptions are within 5 s.
