# A later report hides a returning pair's change of identity

**Found by** an independent check of recorded requests.

**How it showed.** At a cut-off pair, a sensor changed a track from `friend` to `hostile`. After `force-recover`, the
new owner saved a later position without an identity. When the pair returned, the track stayed `friend`. In the same
way, an alert stays if the pair dropped its track before that position.

**Cause.** A report that restates a value leaves the same state as one that omits it. The merge therefore cannot tell
whether restoring the change would reverse a later saved report.

**Fix.** [Fixed](bug-merge-loses-alerts.md) for unknown values and manual entries. For sensors, each update would have
to carry which values it stated. Always restoring the change would [reverse saved
reports](bug-restoration-reverses-changes.md). The sensor's next report with the identity corrects the track.

**The reverse case.** An independent test of the core found that a value which the pair restates, or states when it
creates the track, loses to an earlier change on the other side. The cause is the same: the state is identical to one
that inherited the value. The stored support times do not help, because every report of the value's source renews them.

**Names and coarse reports.** These are lost even if they are later than the other side's position. A fix for that
[was undone](bug-earlier-report-hides-restored-name.md). Its test also found that the merge shows no `conflict` if two
sources state different labels or domains, because it compares only their affiliations. No fix for that was tried.

**Test.** `RestoredIdentityTest.sensorChangeIsRestoredAfterAReportWithoutAnIdentity`,
`restatedValueIsRestoredAfterAnEarlierChange`, `nameIsRestoredAfterAnEarlierReport`,
`changeOfACoarseReportIsRestoredAfterAnEarlierReport`, `restoredNameOfAnotherSourceShowsAConflict` and
`MergedHistoriesTest.restoredDropEndsAnAlertDespiteALaterReport`, which are expected to fail.

**Cost.** None.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. Each claim has its own time, and a restoration is the join of both histories' facts. A returning owner or standby submits all of its facts. The tests of `RestoredIdentityTest` and `MergedHistoriesTest` pass.
