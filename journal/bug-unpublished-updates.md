# Updates that a lost standby had not yet published appear late

K60. Found by the project's own fault tests. Open.

**How it shows.** The last updates that a standby saved before its loss appear after 2.7 to 4.5 s.

**Cause.** No survivor knows that they are saved, and a post shows only saved updates. They become known when the next standby is
installed, which takes a timeout, a vote and a round trip.

**Why it stays.** Showing them sooner could show an update that was never saved. With a one-way delay d, the silence takes d to reach
the owner, the timeout 0.6 s, the vote 4d, and the installation and publication 2d. That is 2.7 s at d = 0.3 s. A vote of one phase
would still give 2.1 s, and 3.6 s between geostationary posts. No change was tried. `lag_ms` states the delay, which the simulator's
`LagIsReported` checks.

**Test.** `LogReplicationLoadTest.lossOfAPostKeepsEveryUpdateWithinTwoSeconds`, an expected failure (2.8 s). It has the bound from
which the other test of a takeover exempts these updates.
