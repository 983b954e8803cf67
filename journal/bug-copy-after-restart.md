# A delayed undated copy moves a track back after a restart

**Found by** the independent test of the fixes for request order.

**How it showed.** An owner restarted and got its shards back. A copy of an earlier undated position without a course
was then saved.

**Cause.** [The history of observations](bug-copy-after-takeover.md) is only in memory, and catch-up brings only the
newest state.

**Fix.** A fast post that has an undated track or an alert copies another fast post's history, in `HistoryTransfer`. It
asks the next one if that peer's own history is incomplete. A starting post also reads the earlier positions of its own
shards from its log. It omits each track's last one and the times of alerts, which can be unsaved and must remain
acceptable.

**What remains.** The log goes back only to the last checkpoint, so no post has the older history after all have
restarted. Storing it would add up to 8 MB to each checkpoint. A radio does not copy it, because that would take its link
for over four minutes. A shard can also return before a large history has arrived.

**Test.** `RestartedOwnerCopyTest` restarts every post in turn, and all at once.
`UndatedReportsTest.restartedOwnerRecognizesACopy` has
neither a peer nor a log, and is expected to fail.

**Cost.** 16 bytes per observation and at most 8 MB per peer that is asked, at 16 KiB per round trip.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. Each checkpoint stores the fingerprints, at every post. An owner without them still discards a position that lies behind the track's course. `RestartedOwnerCopyTest.copyIsRecognizedAfterAllPostsRestart` passes with and without a checkpoint.
