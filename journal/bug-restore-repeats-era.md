# A restore from before `force-roster` started its era again

**Found by** an independent test of the administration.

**How it showed.** The survivors' data directories were restored from before a `force-roster`. Every shard resumed with
old positions and no alarm, and versions were used again.

**Cause.** `NAME.roster` still had the forced roster, so the posts derived the fence grants again. The recovery after a
fence ignored the mark of the rollback.

**Fix.** After a rollback, only a process that took part in the command starts the era. Otherwise the shard waits for
`force-recover`. Both skip the generations that the posts have known.

**Test.** `RolledBackQuorumTest.backupsFromBeforeAForcedRosterDoNotStartItsEraAgain`.

**Cost.** If restored survivors force a roster and one restarts before its shards have, those need `force-recover`.
