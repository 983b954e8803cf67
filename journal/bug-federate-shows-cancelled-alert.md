# A federate shows a merged alias's cancelled alert for a few seconds

Found by an independent record of two clusters. Fixed in part.

**How it shows.** An alias has had two alerts of one kind. Its track leaves the exported area, the sensor cancels them, and the track returns. The federate then shows the
earlier alert for 5.5 s. Before the [partial fix](federation.md), it showed that alert until its expiry.

**Probable cause.** The importer ends the alerts that the export no longer has, but it reads them from the track's version, which omits an alert that a later one has replaced. It
sees the earlier one only after the later has ended, at its next audit. Ending the replaced alerts at the owner, together with the later one, would avoid that.

**Test.** `FederationTest.aliasesAlertsThatAreCancelledOutsideTheFilterNeverShow` is an expected failure.
