# Old copies of cleanly stopped data directories resumed without an alarm (the rest of K3)

**Found by** the independent test of the fix for moved disks.

**How it showed.** Four of five posts started from copies that predated a later run. They reused its epochs and
versions, and the fifth then showed another picture.

**Cause.** A clean stop proves that a disk was complete at that time, but not that no later run exists. A copy with one
was trusted, so that a move to new disks resumes.

**Fix.** A post copies its log's synced position to `NAME.position` beside `post.toml` once a second. A log that ends
before that position starts a new history, in which neither its clean stops nor its disk identity count. Its shards then
need the other member's disk or `force-recover`. A moved directory ends at the position, so it resumes.

A copy of a whole bundle takes that file along. Copies therefore count as empty disks in a cold start's quorum, so the
posts wait for the voters that can have a later run. What neither check sees is [two old disks](bug-two-old-disks.md).

**Rejected.** A file's change time would reveal more copies, but `chown -R` sets it too.

**Tests.** `CopiedDisksTest` and `FileStorageTest.onlyABackupThatPrecedesLaterWritesStartsANewHistory`. Three real posts
resumed after a move, raised `pair_unreachable` on old copies, and showed the copies' tracks after `force-recover`.

**Cost.** The first start after most voters have moved to new disks needs every voter, or `force-roster`.
