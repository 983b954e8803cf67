# A cancellation from another wrong clock leaves the alert

**Found by** the independent test of [the stored corrections](bug-wrong-clock-copy.md).

**How it showed.** A device's clock was corrected from 60 s to 8 s ahead between its alert and its cancellation. The
alert stayed.

**Cause.** The cancellation states an earlier time than the alert, as the delayed cancellation of an earlier alert does.

**Options.** The two cases have the same events and receipts. Applying the cancellation would lose an active emergency
in the second. The order on one connection does not decide it either, because a TAK server or a mesh gateway can forward
an old cancellation on the connection that carried the new alert. A cancellation from a correct clock or a later one, and a drop at a console, end the alert.

**Test.** `AlertCopiesTest.cancellationAppliesAfterAPartialCorrectionOfTheClock`, expected to fail.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. The alert is marked `order_uncertain`, and a later cancellation or an operator ends it. `AlertCopiesTest.cancellationAfterAPartialCorrectionOfTheClockMakesItsAlertUncertain` runs the requests, which are the same in both histories.
