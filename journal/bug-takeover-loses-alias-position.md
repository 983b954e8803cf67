# REC3: after a change of owner, a separated alias returned up to a minute behind

**Found by** an independent check of a record of requests. The model of the track rules had an exception for it.

**How it showed.** Both ids of a merged aircraft reported each second. After a takeover and a separation, the alias was 7 km behind its last answered report.

**Cause.** A position that did not move its track was [kept in the owner's memory](bug-separation-invents-position.md), and stored once a minute.

**Fix.** Under cluster version 8, the owner logs each such position for its standbys as a `ShardRecord.IdPosition`. Other posts get nothing more.

| Option | Result |
| --- | --- |
| Storing the positions before a planned handoff | Rejected by reasoning. A crash would still lose them. |
| Logging the track's hidden facts with each report | Rejected by reasoning. That is all of its sources and events. |
| Coding a position against the previous one | Rejected by reasoning. A standby with other hidden facts would invent a position. |

**Test.** `MergedIdsTest.aliasReturnsAtItsLastPositionAfterATakeover` and `AliasPositionTest.standbyGetsEachPositionOfAnAliasInAFewBytes`. `TrackModelTest` now compares positions across its restart.

**Cost.** In that test, such a report costs each standby 21 bytes more, in addition to about 6. A changed accuracy is added. While one of the track's merges is starting or ending, the positions still wait in memory, because each
would otherwise make a version.
