# A late report replaces a later name that 0.2.0 saved

**Found by** an independent test of the upgrade.

**How it showed.** 0.2.0 saved a report and, 8 s later, a name. After the upgrade, a report of the same source that was
observed between the two replaced the name, as it does in 0.2.0.

**Cause.** A name of 0.2.0 has no time: its request holds only the track, the source and the label.

**Why no fix is possible.** Take a report at 1 s and a name at either 2 s or 10 s. Both histories store the same track. A
late report from 3 s must replace the first name and keep the second, so any rule is wrong for one of them.

**Options.** [Removals](bug-undated-removals-of-releases.md) get the time of the upgrade as an upper bound. A stored label
does not show whether a name or a report set it, so every label would need that bound. Each label change that was observed
before the upgrade and delivered after it would then be lost. That is the more usual case, because sensors queue reports
while the posts are stopped.

**Remedy.** The upgrade instructions say to repeat such names. Operators' amendments have times and are not affected.

**Tests.** `UndatedNameTest` has both histories. `lateReportKeepsALaterName` is expected to fail.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. The migration keeps a label without a stored time as a second, least senior claim. A report that replaces the label shows the old one as a conflict, until that claim lapses. `LegacyTracksTest` runs it.
