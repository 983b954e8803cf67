# A changed marking released what a source had stated under the earlier one

**Found by** a review of the export rules, after the independent test of federation.

**How it showed.** A source stated a label as `SECRET`, and later only the listed marking `releasable`. The label crossed. After a source had retracted its marking, its alert crossed.

**Cause.** A claim keeps the time of its first known value and of its latest repetition, but not the time at which its value changed.

**Fix.** From cluster version 8, the owner records a replaced marking with its period (`FormerMarkings`), and the export omits that source's claims and alerts from the period if the marking is not listed.
It withholds a position from that period too. A source's latest three periods stay, and an earlier one for as long as something remains from it.

**What was rejected.**

- Withholding all that precedes the marking's latest repetition hides the label, and the emergency, of each source that states it once and its marking in every report.
- A new component of `Claim` changes three codecs. A source of its own, with a claim that has no value, joins correctly already and changes no format.
- Keeping the former marking as a visible claim would stop a source from changing its own track's marking.
- A first version also sent a former marking that is listed. The import then differed from its origin, and `FederationTest` failed. Local outputs show only the source's present marking too.
- The removal of a record makes a version, so a request that changed nothing shown was answered `saved` (seed 100304 of `lab simulate --federation`). It is now `superseded`.
- An independent test of the first version found four faults on real processes. One record per marking joined two periods, and withheld an emergency from the listed period between them. A position was never checked. A record that
  nothing used was removed at once, so a late label crossed. A repeated value made no version while another stayed withheld.

**Costs and limits.** An emergency that was raised under an unlisted marking crosses only when its source repeats it. A marking that was changed under cluster version 7 has no record. A report without a marking that is
over three changes late is not withheld.

**Tests.** `FederatedExportTest.labelIsWithheldAfterItsSourceHasChangedToAListedMarking`, `alertIsWithheldAfterItsSourceHasRetractedItsMarking` and the six that follow them.
