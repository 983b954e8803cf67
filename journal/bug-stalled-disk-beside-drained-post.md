# A full disk stopped shards while the third post was drained

**Found by** the second independent test of the core.

**How it showed.** With three posts, one drained and one with a full disk, 68 to 86% of the reports were `unknown`
without end.

**Cause.** A drain and a stalled disk were announced as one flag, and a role moves only to a post without it.

**Fix.** A post announces a stalled disk separately. A drained post takes roles while a peer is stalled and fewer than
two others are eligible, and resumes its drain afterwards.

**Test.** `SmallClusterTest.drainedPostReplacesAMemberWhoseDiskStalls`.

**Cost.** One byte in each announcement.
