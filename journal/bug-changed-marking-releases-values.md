# A changed marking releases what a source stated under the earlier one (open)

**Found by** a review of the export rules, after the independent test of federation.

**How it shows.** A source states a label as `SECRET`, and later only the listed marking `releasable`. The label crosses. After a source retracts its marking, its claims are withheld, but its alert crosses.

**Cause.** A claim keeps the time of its first known value and of its latest repetition, but not the time at which its value changed.

**What was considered.** Withholding all that precedes the marking's latest repetition would hide the label of each source that states it once and its marking in every report, and such a source's emergency too.
A fix needs the time of the change, which is a new stored component. None was built.

**Tests.** `FederatedExportTest.labelIsWithheldAfterItsSourceHasChangedToAListedMarking` and `alertIsWithheldAfterItsSourceHasRetractedItsMarking` are expected to fail.
