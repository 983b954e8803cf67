# A sensor's earlier cancellation ended its later alert once a second sensor had raised it too

**Found by** an independent test of the core.

**How it showed.** A sensor raised an alert at 6 s, and another at 6.5 s. The first one's delayed cancellation from 3 s then
ended the emergency.

**Cause.** A track kept only the source of its latest alert, so the cancellation got the tolerance between two clocks.

**Fix.** A track also stores the replaced alerts of other sources from the last 5 s, and compares their withdrawals with
them exactly. An alert that arrives superseded makes no version, so its time is stored with the track's next position.

**Test.** `removalLeavesItsSourcesLaterAlertThatAnotherSourceHasAlsoRaised` and
`cancellationLeavesItsSourcesLaterAlertThatAnotherSourcesHasOvertaken` in `RequestOrderTest`.

**Cost.** A source's name and a time for each further source of one alert. The unreleased data format 3 has a new field.
