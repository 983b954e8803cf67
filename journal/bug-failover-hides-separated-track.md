# After a failover, readers did not show a separated track (CN18)

**Found by** an independent test of the clients and connectors.

**How it showed.** C was merged into B, and B into A. Both were separated while the readers' post was cut off. At the next post, `watch` and the console lacked B.

**Cause.** An alias's drop has the time of its observation, which was C's. B returned with its own, earlier time as `revived_at`, so the readers took that
post for one that had lost the drop.

**Fix.** A revival is never dated before its tombstone's observation. Released clients need no change.

**Test.** `MergedIdsTest.separatedAliasNeverReturnsAtThePositionOfItsOwnFormerAlias`.

**Cost.** None.
