# A post that is heard but does not work is replaced too late

K51 and K52. Found by the project's own fault tests. Open.

**How it shows.** Over geostationary links, a post that only sends, or that is starved of processor time, stalls its shards for
5.1 to 7.4 s.

**Cause.** Silence is detected within a timeout, but a lack of progress only after round trips. The vote and the installation
follow that.

**Attempts.** None in this version.

**Test.** `StallLimitTest.relayHasAGrayFailure`, an expected failure: 5.1 s for a starved relay, and 5.1 to 5.2 s with four seeds for
one that only sends. A loss of 30%, a delay of 3 s and a flapping link stayed below 4.4 s.
