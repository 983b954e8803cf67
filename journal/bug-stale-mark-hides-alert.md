# After a cold start, an old stale mark hid a saved emergency

**Found by** an independent check of recorded requests.

**How it showed.** After a power loss, four of five posts served the withdrawn version before an emergency without a
fix, with no lag and no alarm, while the owner saved a new version every 5 s.

**Cause.** At one observation, `GenerationMerge.isAhead` ranked a withdrawn state ahead of the alert that had ended its
mark. The merge then always differed from the owner's state, so the posts retained their own.

**Fix.** A stale mark is not ahead of a state with a later alert. That also keeps it from returning after the alert's
cancellation.

**Test.** `RestoredStaleMarkTest`.

**Cost.** None.
