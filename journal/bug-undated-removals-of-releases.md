# A late report reversed a removal that an earlier release had stored

**Found by** the independent test of the upgrade.

**How it showed.** 0.1.0 dropped a track, or 0.2.0 marked it stale. After the upgrade, a report from before that removal
reversed it.

**Cause.** Those releases stored no time for the removal.

**Fix.** An upgrade starts a new generation, whose owner gives each such state the present time as an upper bound,
unless it has expired. That bound supersedes no alert, because an alert from the time in which the posts were stopped
must be raised. For the same reason, a cancelled alert gets the time of its shard's latest observation, which in a busy
shard is that of the stop.

**Options.** A time that each post assigns when it converts its directory would give one version several values.

**Test.** `LastingRemovalsTest.removalOfAnEarlierReleaseSupersedesALatePositionButNoAlert`.

**Cost.** Such a track returns only with a report that was observed after the upgrade.
