# Old copies of cleanly stopped data directories resume without an alarm (the rest of K3)

**Found by** the independent test of the fix for moved disks.

**How it showed.** Four of five posts started from copies that predated a later run. They reused its epochs and
versions, and the fifth then showed another picture.

**Cause.** A clean stop proves that a disk was complete at that time, but not that no later run exists. A copy with one
is trusted, so that a move to new disks resumes.

**Fix.** None yet. Counting a copy as empty in a cold start's quorum would make the posts wait for a current disk, where
one exists.

**Test.** `CopiedDisksTest.oldCopiesOfCleanlyStoppedDisksDoNotResumeAlone`, which is expected to fail.

**Cost.** None.
