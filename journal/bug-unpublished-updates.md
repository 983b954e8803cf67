# Updates that a lost standby had not yet published appear late

K60. Found by the project's own fault tests. Open.

**How it shows.** The last updates that a standby saved before its loss appear after 2.7 to 4.5 s.

**Cause.** No survivor knows that they are saved, and a post shows only saved updates. They become known when the next standby is
installed, which takes a timeout, a vote and a round trip.

**Attempts.** None in this version.

**Test.** `LogReplicationLoadTest.lossOfAPostKeepsEveryUpdateWithinTwoSeconds`, an expected failure (2.8 s). It has the bound from
which the other test of a takeover exempts these updates.
