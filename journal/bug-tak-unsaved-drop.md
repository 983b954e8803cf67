# A TAK client did not get the saved state after a forbidden move or an unsaved drop

**Found by** an independent test of the clients and connectors.

**How it showed.** A viewer moved a marker, and a device with a slow clock deleted one. Both differed from the picture
until the marker changed.

**Cause.** Only the result of a submitted report reached the session.

**Fix.** Forbidden reports, and forbidden, refused and superseded drops, reach it too.

**Test.** `TakSessionTest.authorGetsTheSavedStateAfterItsDropWasSuperseded`.

**Cost.** None.
