# A repeated late amendment reaches a former alias that has returned (open)

**Found by** an independent review of changed tests. The model of the track rules had been changed to expect it.

**How it shows.** An amendment of a merged track arrives after the separation, while the former alias is dropped, so it reaches only the primary. The alias returns, and the amendment's repetition then amends it. A repetition must change nothing.

**Cause.** [The copy to separated ids](bug-late-decision-misses-alias.md) is made at each attempt, and a dropped track refuses it.

**What was considered.** The tombstone could store the first copy. No fix was tried.

**Test.** `MergedIdsTest.repeatedLateAmendmentChangesNoAliasThatHasReturned` is expected to fail. `ModelledHistory.repeatRequest` must lose its exception with the fix.
