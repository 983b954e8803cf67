# A saved move was not in the picture (N33)

**Found by** the independent tests of the connectors and the clients.

**How it showed.** A marker and an alert with `ce="9999"` were moved by 3 km and saved at the old position. A manual
move with an accuracy of 500 m was `saved`, and changed only the label.

**Cause.** 9999 was read as a real error. Rounding applied to alerts and manual positions, and the rule for coarse
positions to manual ones. A result could not say that only the description was applied.

**Fix.** 9999 and 99999 are placeholders. Alerts and manual positions are neither rounded to their accuracy nor
discarded as coarse. A saved report whose position was not used has `position_applied: false`.

**Test.** `TrackRulesTest.coarseManualPositionAndAlertAreShownExactly`, `CotDecoderTest`, `OvertakenReportsTest`.

**Cost.** One flag in forwarded results.
