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
commit from the notices. The expected failure now passes. An update whose notice was lost with its standby still waited for
the next epoch.

## A notice that reached only some posts (R47)

The owner announced its commit only if the first standby had failed. It now does so four times a second, and the second standby tells the other members. A notice that reached
the owner, or a standby that survives, is thus known everywhere a hop later. The followers also get a lost owner's last entries with their commit, and a new first standby's notices before
their subscriptions arrive; see [cut paths](bug-cut-path-delays-picture.md). After one kill among five geostationary posts, the longest lag of six seeds is 0.96 s.

What remains is an update whose notice left for nobody. Only the lost standby has shown it, and no client has its result. One of six such kills with `standby_count = 1` had one, saved 4 ms before
the kill and shown elsewhere after 4.6 s. That is the floor: 4.0 s until the next epoch saves, and one hop.
