# A refused decision dated later ones an hour ahead (N8)

**Found by** the independent tests of the clients and of the core.

**How it showed.** A post whose clock was an hour ahead refused an amendment while it started. After its time was
corrected, its next amendment of that track was saved an hour ahead, and superseded real decisions.

**Cause.** `DecisionClock` dated each decision after the previous one on the track, whatever its result. The owner
accepted any future time.

**Fix.** The post forgets a refused decision's time, and ignores a remembered time more than 5 s ahead. The owner
refuses a time more than 5 s after both cluster time and the track's last amendment.

**Test.** `DecisionTimeApiTest.refusedDecisionAtAWrongClockDoesNotDateLaterOnes`;
`RequestOrderTest.requestFromAClockThatIsFarAheadIsRefused`.

**Cost.** None.
