# Two aircraft with one address were one track (FI2, FI7)

**Found by** an independent test of real senders.

**How it showed.** One aircraft's emergency appeared on another, 167 km away, and ended and returned in every scan. A simulated
target with a real address made a real emergency an exercise.

**Cause.** The address alone was the id.

**Fix.** `AsterixAddresses` gives the address to the first object. Another keeps its number's id, without an address claim, if its
sensor marks the duplicate, if it is too far away, if callsigns or squawks differ, or if both numbers are still updated after 30
s. Between sensors only the distance counts. Simulated addresses get the prefix `sim:`.
A replay under an id prefix omits the address, by which it would merge with the live aircraft.

**Rejected or failed.** A distance alone fails: the report's two aircraft were 5.6 km apart, and the public recording has one
aircraft under two numbers at up to 7.4 km. The pairs that were examined there had equal squawks, and lasted for at most about 20
s.

**Test.** `AsterixIdentityTest.secondAircraftWithAnAddressKeepsItsNumberAndEmergency`, `twoNumbersAreOneAircraftForAFewScans`,
`simulatedTargetDoesNotTakeTheIdOfARealAircraft` and two more.

**Cost.** Two map entries per address. [Two feeds](bug-duplicate-address-across-feeds.md) do not compare their holders, and [SBS](bug-sbs-duplicate-address.md) has only positions to go by.
