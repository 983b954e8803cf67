# Two aircraft with one address are one track if no feed receives both (open)

**Found by** the fixes of the same bug in [ASTERIX](bug-duplicate-address-joins-aircraft.md) and [SBS](bug-sbs-duplicate-address.md).

**How it shows.** The owner refuses the second aircraft's positions as `implausible`, or moves the track to it after three in a row. Its emergency appears at the other aircraft.

**Cause.** A decoder chooses the id, and sees only its own feed. The owner sees both, but cannot give a report another id.

**Rejected, by reasoning.** A feed could move an aircraft to another id once the owner has refused its positions for some seconds. But a position that is older than the track's is
`superseded`, so a slower path never learns of the conflict. A faster newcomer takes the track with three reports, and its amendments with it. And a cut-off post gets no results, so
an outage would change the ids.

**What remains to try.** The owner could refuse a relocation while the track's source is live, and name the conflict in its result. That changes the protocol.

**Within one SBS feed (RW2).** An independent review found that the README had lost two cases which [the fix for SBS](bug-sbs-duplicate-address.md) leaves open. A second aircraft
within 10 km, or without positions, is not told apart, so its 1200 ends the other's 7700 without a mark. And the command `feed` submits through the API, which cannot state
`order_uncertain`, so an emergency that can be either aircraft's is shown as certain. That case has no test.

**Tests.** `SbsDuplicateAddressTest.emergencyInAnotherFeedIsNotShownAtTheFirstAircraft` and `DistressSignalsTest.nearbyAircraftWithTheSameAddressDoesNotEndAnEmergency` are expected to fail.
