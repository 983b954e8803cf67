# A GPS date that had rolled over made an AIS feed too old

**Found by** the independent test of the connectors.

**How it showed.** An `RMC` sentence dated every position of a live feed to 2007, and all were `too_old`.

**Cause.** An old receiver's date is 1,024 weeks early, and `NmeaClocks` believed it.

**Fix.** A receiver's time that is within an hour of 1,024 weeks before the present is corrected.

**Test.** `LogClockTest.gpsDateThatHasRolledOverIsThePresent`.

**Cost.** None.
