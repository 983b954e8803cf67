# A delayed undated copy moves a track back after a restart (open)

**Found by** the independent test of the fixes for request order.

**How it showed.** An owner restarted and got its shards back. A copy of an earlier undated position without a course
was then saved.

**Cause.** [The history of observations](bug-copy-after-takeover.md) is only in memory, and catch-up brings only the
newest state.

**Options.** A handoff could carry the history, at 16 bytes per observation. That is far larger than the shard's
snapshot, and was not built.

**Test.** `UndatedReportsTest.restartedOwnerRecognizesACopy`, expected to fail.
