# A cancellation still dropped some real tracks

**Found by** the independent test of the new order of requests.

**How it showed.** A track whose first report was an alert, and whose sensor then reported it without a type, was
dropped by the cancellation, and its alert never expired. So was an amended vessel whose alert 0.2.0 had stored.

**Cause.** The first version of the alert state kept an alert standalone through its own source's reports. For data
format 2 it ignored the domain and amendments.

**Fix.** Any ordinary report ends the standalone status. A stored alert of format 2 has it only without a domain, an
affiliation or an amendment.

**Test.** `RequestOrderTest.cancellationKeepsAnAlertsTrackThatItsOwnSourceHasReportedSince` and
`cancellationDropsAnAlertOfDataFormat2OnlyIfItsTrackHasNoOtherIdentity`.

**Cost.** An alert that was moved by an ordinary report leaves a track without a type until it expires.
