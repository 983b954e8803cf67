# K40: an unauthenticated feed could drop any track

**Found by.** A review of the documented limits.

**Symptom.** Anyone who reached a CoT feed's port could remove any track with a forced delete.

**Cause.** Every feed had the role `operator`.

**Fix.** A feed has the role `sensor` unless its table has `allow_drops = true`. Its drops are then audited as
forbidden. The feed protocols themselves have no authentication, so whoever reaches the port can still report tracks.

**Test.** `FeedServerTest.feedDropsOnlyIfAllowedAndIsAuditedEitherWay`.

**Cost.** A feed that must drop tracks needs the new key.
