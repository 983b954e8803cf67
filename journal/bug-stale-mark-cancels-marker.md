# A stale mark removed a TAK client's marker

**Found by** an independent test of the clients and connectors.

**How it showed.** A track that had once had an alert was marked stale. TAK clients got its update and then `b-a-o-can`,
which removes the marker.

**Cause.** The stale mark used the encoding of a removal, which cancels any earlier alert.

**Fix.** It sends only the delete. The update before it already cancels an alert that the client can hold.

**Test.** `MissedDropsTest.staleMarkAfterAnEndedAlertCancelsNothing`.

**Cost.** None.
