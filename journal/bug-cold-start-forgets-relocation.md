# A cold start forgot the count of a relocation

**Found by** a review of the code, and reproduced in the simulator.

**How it showed.** Two reports agreed on a distant position, and all posts restarted. The third was still `implausible`.

**Cause.** [The standby's copies](bug-takeover-resets-rules.md) of refused positions were only in memory.

**Fix.** The owner and the standby both append them to their logs, and checkpoints keep them. A refusal does not wait for
that sync, and the limit of 20 positions a second remains, so a crash or a flood can still cost two more reports.

**Test.** `RelocationTakeoverTest.thirdAgreeingReportMovesTheTrackAfterColdStart`.

**Cost.** A record type in data format 3, and at most 4,096 positions in a checkpoint.
