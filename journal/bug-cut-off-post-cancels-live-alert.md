# A cut-off post cancelled a live emergency at a TAK client

**Found by** an independent test of the clients and connectors.

**How it showed.** A client that showed a new emergency moved to a cut-off post, which sent it the cancellation and
forced delete of the earlier emergency with that uid.

**Cause.** The fix for missed removals sent every tombstone to a new client, however old the picture was.

**Fix.** A post defers a missed delete or cancellation while it is cut off or its shard is over 15 s behind, which a
busy radio is not, and then sends the track's current state. Dating the removal by its own time would not help a client
that compares no times.

**Test.** `MissedDropsTest.cutOffPostSendsOldRemovalsOnlyAfterItReconnects`.

**Cost.** A client that missed a removal keeps the marker until its post has caught up.
