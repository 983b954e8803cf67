# A TAK operator kept a position that was not saved

**Found by** the second independent test of the clients and connectors.

**How it showed.** A move from a device with a wrong clock was superseded or refused. The device showed the marker 1.1
km from where all others did.

**Cause.** CoT has no result, and the post sent nothing until the marker next changed.

**Fix.** The post sends the saved state after a manual report that did not set the position. Automatic reports get no
answer, because a gateway that echoes events would loop.

**Test.** `MissedDropsTest.personWhoseMoveIsNotSavedGetsTheSavedState`.

**Cost.** None.
