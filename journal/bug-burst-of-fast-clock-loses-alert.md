# The last emergency of a fast clock's burst was lost

**Found by** the independent test of the connectors.

**How it showed.** A device whose clock was an hour fast delivered six beacons, a cancellation and a new emergency in
one write. The emergency was `superseded`.

**Cause.** Corrected times began 500 ms below the permitted lead and rose by 100 ms, so all from the sixth on were
equal.

**Fix.** They begin at the receipt, or after the track's last uncorrected event. Near the permitted lead they rise by 1
ms, which [now orders alerts](bug-order-within-time-unit.md). Over 300 events of one track can arrive together.

**Test.** `DeviceTimesTest.longBurstOfAFastClockStaysInOrder`.

**Cost.** None.
