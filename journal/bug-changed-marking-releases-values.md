# A changed marking released what a source had stated under the earlier one

**Found by** a review of the export rules, after the independent test of federation.

**How it showed.** A source stated a label as `SECRET`, and later only the listed marking `releasable`. The label crossed. After a source had retracted its marking, its alert crossed.

**Cause.** A claim keeps the time of its first known value and of its latest repetition, but not the time at which its value changed.

**Fix.** From cluster version 8, the owner records a replaced marking with its period (`FormerMarkings`), and the export omits that source's claims and alerts from the period if the marking is not listed.
The record is removed as soon as nothing from its period remains, so a source that repeats all its values stores none.

**What was rejected.**

- Withholding all that precedes the marking's latest repetition hides the label, and the emergency, of each source that states it once and its marking in every report.
- A new component of `Claim` changes three codecs. A source of its own, with a claim that has no value, joins correctly already and changes no format.
- Keeping the former marking as a visible claim would stop a source from changing its own track's marking.
- A first version also sent a former marking that is listed. The import then differed from its origin, and `FederationTest` failed. Local outputs show only the source's present marking too.
- The removal of a record makes a version, so a request that changed nothing shown was answered `saved` (seed 100304 of `lab simulate --federation`). It is now `superseded`.

**Costs and limits.** An emergency that was raised under an unlisted marking crosses only when its source repeats it. A marking that was changed under cluster version 7 has no record. A report without a marking that arrives after
the change, with an earlier time, is withheld only if a record still exists.

**Tests.** `FederatedExportTest.labelIsWithheldAfterItsSourceHasChangedToAListedMarking`, `alertIsWithheldAfterItsSourceHasRetractedItsMarking` and the three that follow them.
