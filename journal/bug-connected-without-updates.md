# A post that could get no updates stated `connected`

**Found by** an independent check of a record of clients' requests, as a lead. The simulator and real posts then
reproduced it.

**How it showed.** A radio that could only receive stated `connected` up to a lag of 9 to 14 s. A radio or a relay that
reached only radios stated it for as long as the fault lasted. `lag_ms` and the `lagging` alarm were right.

**Cause.** The state followed only from beacons. A hub that no longer heard the radio counted for two timeouts of 4 s,
and each newly monitored hub started that time again. A radio's beacon also names the fast posts that it hears, although
it passes on none of their updates.

**Fix.** A post that is over 5 s behind states `cut_off` unless `Reachability.hasUpdatePath` holds: the neighbours that
hear it reach a quorum, and include a fast post if they know of one. The 5 s keep the old beacons after the loss of the
last fast post from raising a false alarm. Votes and takeovers use the beacons as before.

**Test.** `CutOffStateTest`. Four of its five cases failed without the fix; the fifth guards against the false alarm.

**Cost.** After an outage, `cut_off` can last one round trip longer.
