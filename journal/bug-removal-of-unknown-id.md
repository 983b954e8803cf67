# A feed's removal was lost if its track was still waiting at another post

**Found by** the independent test of the connectors.

**How it showed.** A device raised an emergency at a cut-off post, moved to another post and cancelled it. When the
first post reconnected, the emergency was raised everywhere for a day.

**Cause.** The owner refused the removal of an unknown id and stored nothing. CoT has no result, so nobody repeated it.

**Fix.** Such a removal from a live feed or a TAK client creates a tombstone. Its observation has expired, so no client
gets a delete. A request over HTTP is still refused, because its sender learns of that.

**Test.** `LastingRemovalsTest.feedsRemovalOfAnUnknownIdSupersedesOnlyEarlierReports`.

**Cost.** One tombstone for one expiry time, which counts toward its source's limits.
