# An ordinary squawk ended the state "downed"

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** After an ASTERIX record with 7600 and the state "downed" or "minimum fuel", a record with 1200 and no state cancelled
the emergency.

**Cause.** Any record with a squawk made `AsterixSignals` forget every field of a signal that had an emergency squawk.

**Fix.** It forgets only the squawk, the flag, and the state that a transponder derives from that squawk. A field's denial is now
remembered while another field still signals.

**No bug.** A last or partial record's squawk still denies a squawk. Those records have default flags and states, but their default
squawk is 0000, which denies nothing. A sender of partial records has no other way to end a squawk.

**Test.** `AsterixIdentityTest.ordinarySquawkEndsOnlyTheStateThatFollowsFromItsSquawk`.

**Cost.** None. An alert states one signal, so a restarted feed and a table know only that one. A state that is still sent raises its alert again.
