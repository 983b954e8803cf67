# Two aircraft with one address are one track if no feed receives both (open)

**Found by** the fixes of the same bug in [ASTERIX](bug-duplicate-address-joins-aircraft.md) and [SBS](bug-sbs-duplicate-address.md).

**How it shows.** The owner refuses the second aircraft's positions as `implausible`, or moves the track to it after three in a row. Its emergency appears at the other aircraft.

**Cause.** A decoder chooses the id, and sees only its own feed. The owner sees both, but cannot give a report another id.

**Test.** `SbsDuplicateAddressTest.emergencyInAnotherFeedIsNotShownAtTheFirstAircraft` is expected to fail.
