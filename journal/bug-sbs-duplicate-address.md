# Two aircraft with one address are one track in SBS (open)

**Found by** the fix of [the same bug in ASTERIX](bug-duplicate-address-joins-aircraft.md).

**How it shows.** One aircraft's ordinary squawk cancels the other's 7700, and its next 7700 raises it again.

**Cause.** The address is the only id of an SBS line. Two feeds do not compare the holders of an address either.

**Rejected, by reasoning.** Positions could be split by distance, but a line with a squawk or a callsign has no position. "A squawks
7700, and B 1200" and "A has changed its squawk" are the same lines. Ending no signal while an address has distant positions would keep
an ended emergency after each wrongly decoded position.

**Test.** `DistressSignalsTest.secondAircraftWithTheSameAddressDoesNotEndAnEmergency` is expected to fail.
