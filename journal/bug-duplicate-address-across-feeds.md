# Two aircraft with one address are one track if no feed receives both (open)

**Found by** the fixes of the same bug in [ASTERIX](bug-duplicate-address-joins-aircraft.md) and [SBS](bug-sbs-duplicate-address.md).

**How it shows.** The owner refuses the second aircraft's positions as `implausible`, or moves the track to it after three in a row. Its emergency appears at the other aircraft.

**Cause.** A decoder chooses the id, and sees only its own feed. The owner sees both, but cannot give a report another id.

**Rejected, by reasoning.** A feed could move an aircraft to another id once the owner has refused its positions for some seconds. But a position that is older than the track's is
`superseded`, so a slower path never learns of the conflict. A faster newcomer takes the track with three reports, and its amendments with it. And a cut-off post gets no results, so
an outage would change the ids.

**What remains to try.** The owner could refuse a relocation while the track's source is live, and name the conflict in its result. That changes the protocol.

**Test.** `SbsDuplicateAddressTest.emergencyInAnotherFeedIsNotShownAtTheFirstAircraft` is expected to fail.
