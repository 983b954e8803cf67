# A later report hides a returning pair's change of identity (open)

**Found by** an independent check of recorded requests.

**How it showed.** At a cut-off pair, a sensor changed a track from `friend` to `hostile`. After `force-recover`, the
new owner saved a later position without an identity. When the pair returned, the track stayed `friend`. In the same
way, an alert stays if the pair dropped its track before that position.

**Cause.** A report that restates a value leaves the same state as one that omits it. The merge therefore cannot tell
whether restoring the change would reverse a later saved report.

**Fix.** [Fixed](bug-merge-loses-alerts.md) for unknown values and manual entries. For sensors, each update would have
to carry which values it stated. Always restoring the change would [reverse saved
reports](bug-restoration-reverses-changes.md). The sensor's next report with the identity corrects the track.

**Test.** `RestoredIdentityTest.sensorChangeIsRestoredAfterAReportWithoutAnIdentity` and
`MergedHistoriesTest.restoredDropEndsAnAlertDespiteALaterReport`, which are expected to fail.

**Cost.** None.
