# A shard stayed stopped when both members started with full disks

**Found by** an independent test of the request history.

**How it showed.** After a power loss with both disks of a pair full, five healthy posts did not resume its shards.
`pair_unreachable` called both members unreachable, and its runbook mentioned no disk.

**Cause.** Only posts of the lineage searched for the log, and a post that cannot sync never proposes. A cleanly stopped
member with a full disk and a lost partner had the same fault.

**Fix.** The shard's planned owner searches too, fetches the log and proposes it. The evidence that a log is complete,
the quorum and the syncs are unchanged; only the proposer differs. The alarm names every reachable post with a stalled
disk.

**Test.** `FullDiskStartTest.thirdPostResumesFromTheNewerOfTwoFullDisks`,
`thirdPostResumesFromASoleFullDiskOnlyAfterACleanStop` and `AlarmMonitorTest.alarmNamesStalledDisks`.

**Cost.** None. A start still needs [enough writable disks](bug-restart-beside-full-disk.md).
