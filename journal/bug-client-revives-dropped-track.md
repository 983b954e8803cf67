# A dropped track returned after a failover (N45)

**Found by** the independent test of reads, and that of the clients.

**How it showed.** At a cut-off post, the Java client's reads and stream, and `watch`, showed a track that they had seen
removed.

**Cause.** Reads recorded no removal. A stream that removed an unsent track did not know the version of the drop, and
accepted the old version again. The console had the same rule.

**Fix.** A client records the version of its own drop, and the time at which a current post lacked a track. Another
post's state of that track counts only if that post's picture or the observation is later. A stream defers the state
until then.

**Rejected.** Requiring a higher version is not enough, because a lagging post can hold a version between the last one
shown and the drop.

**Test.** `ClientPictureTest`, `ReadFailoverTest` and `console/test/browser/outages.test.ts`.

**Cost.** A current `readPicture` scans the client's read history. This was not measured.
