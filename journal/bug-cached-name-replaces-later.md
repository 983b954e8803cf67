# A feed's cached call sign replaced a later one

**Found by** an independent test of the clients and connectors.

**How it showed.** A receiver moved to another post, where the aircraft's call sign changed, and returned. Its first
position saved the old call sign again.

**Cause.** A decoder adds the last name that it has heard to every position, which dated that name as new.

**Fix.** A live feed marks such a label as cached, and the owner ignores it while the track's label comes from a name.
It still labels a new or returning track. A time limit for the cache was rejected: an AIS name comes only every 6
minutes, and a receiver can return within seconds.

**Test.** `RequestOrderTest.cachedLabelNamesANewTrackButReplacesNoName`.

**Cost.** None.
