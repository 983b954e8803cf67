# The upgrade test let 0.1.0 hand shards to a stopped post

**Found by** one run of CI.

**How it showed.** `ReleaseUpgradeIT` waited a minute for three shards after the upgrade from `574c381`.

**Cause.** The test stops one post, and the four others once they are ready. They were ready, and stopping, 0.3 s later, before they had missed it. The old release then made the stopped post the only standby of three shards.
Its data has no record of a clean stop, so those shards rightly needed both disks.

**Fix.** The test first waits until each of the four lists that post as unreachable. No assertion, load or timeout has changed, and the product is unchanged.
