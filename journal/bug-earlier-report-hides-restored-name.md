# An earlier report hid a returning pair's name

**Found by** an independent test of the core.

**How it showed.** After `force-recover`, the new owner saved a position. The cut-off pair saved a name 7 s later. When the
pair returned, the track kept its old label. The identity of a coarse report was lost in the same way.

**Cause.** The merge assumed that the later position could have restated every value, also one that changed after it.

**Fix.** A change is restored if it follows every report and name of the other history.

**Wrong guess.** That rule must not cover the CoT type of a track that had an alert. A cancellation dates the type that it
uncovers, which then reversed a saved change.

**Test.** `RestoredIdentityTest.nameIsRestoredUnlessALaterReportCanHaveRestatedTheLabel` and the three tests after it.

**Cost.** None.
