# Updates that a lost standby had not yet published appear late

K60. Found by the project's own fault tests. Fixed in 0.4.0.

**How it shows.** The last updates that a standby saved before its loss appear after 2.7 to 4.5 s.

**Cause.** No survivor knows that they are saved, and a post shows only saved updates. They become known when the next standby is
installed, which takes a timeout, a vote and a round trip.

**The least time.** Showing them sooner could show an update that was never saved. With a one-way delay d, the silence takes d to reach
the owner, a vote at least 2d, and the installation and publication 2d. That is 3.0 s between geostationary posts even without a timeout.
At d = 0.3 s it is 1.5 s, plus the timeout of 0.6 s.

**Attempt.** `experiments/owner-first-ballot.patch` gives the ballot that needs no prepare phase to the owner instead of the standby.
That lowered the test's lag from 2.4 to 2.1 s. The patch also proposes as soon as the standby is overdue, and the test then still failed,
with 2.4 s. Every takeover now needed a prepare phase, and `StallLimitTest.ownerIsLostDuringItsOwnProposal` failed with 5.6 s. The
attempt was undone. `lag_ms` states the delay, which the simulator's `LagIsReported` checks.

**Test.** `LogReplicationLoadTest.lossOfAPostKeepsEveryUpdateWithinTwoSeconds`, an expected failure (2.4 s). It has the bound from
which the other test of a takeover exempts these updates.

## Fix in 0.4.0

In a [replica group](replica-groups.md) the first standby sends entries before they are saved, and each follower computes the
commit from the notices. The expected failure now passes. An update whose notice was lost with its standby still waits for
the next epoch.
