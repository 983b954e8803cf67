# Shards stopped when the disks of their three members filled

CO1. Found by the independent test of the core of 0.4.0. Fixed.

**Cause.** Two members replaced the first full disk, and their epoch was never installed. Such an epoch may be handed off, except after a forced recovery. The test for that was true in generation 0, and for ever after a forced recovery.

**Fix.** The handoff is refused only while the owner knows of no saved update since the last forced recovery.

**Test.** `GroupRepairTest.shardLeavesThreeFullDisksOfWhichOneIsNoticedFirst`.

**Cost.** None.
