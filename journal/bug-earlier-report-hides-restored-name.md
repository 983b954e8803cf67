# An earlier report hides a returning pair's name (fix undone)

**Found by** an independent test of the core.

**How it showed.** After `force-recover`, the new owner saved a position. The cut-off pair saved a name 7 s later. When the
pair returned, the track kept its old label. The identity of a coarse report was lost in the same way.

**Cause.** The merge assumes that the later position could have restated every value, also one that changed after it.

**The fix that was undone.** A change was restored if its time followed every report and name of the other history. An
independent test of that fix found two regressions that lost saved data:

- A sensor's delayed `friend` reversed its later `hostile`, if the pair had saved a name before the delayed report
  arrived. A change is dated with the track's latest request of any kind, so its time is only an upper bound.
- A second source's name or coarse report replaced the first source's label or domain without a `conflict`, because the
  rule ignored the sources.

**Why it was not narrowed.** Excluding changes that have the time of a name does not suffice, because a coarse report
raises the time in the same way. Each change would have to be dated by its own request, which affects every merge. The
bug is therefore part of [an open one](bug-later-report-hides-restored-change.md).

**Test.** In `RestoredIdentityTest`, `delayedReportAfterANameOrACoarseReportDoesNotReverseALaterChange`,
`restoredNameOfAnotherSourceDoesNotReplaceALabel` and `restoredCoarseReportOfAnotherSourceDoesNotReplaceADomain` fail
with the undone fix. `nameIsRestoredAfterAnEarlierReport` and `changeOfACoarseReportIsRestoredAfterAnEarlierReport` are
expected to fail without it.

**Cost.** The name or the coarse report's identity is lost again, until the sensor repeats it.
