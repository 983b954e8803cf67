# A post that is heard but does not work is replaced too late

K51 and K52. Found by the project's own fault tests. Fixed.

**How it shows.** Over geostationary links, a post that only sends, or that is starved of processor time, stalls its shards for
5.1 to 7.4 s.

**Causes.** Message traces showed four.

- A post that received nothing knew after 1.2 s that it was impaired, but told only the neighbours that it still heard. Its partners
  were the first that it stopped hearing.
- A starved post needed four slow polls for its verdict, each of which could take a second.
- It announced the verdict one poll later.
- An owner started its prepare phase only once its standby was suspected.

**Fix.** An impaired post tells all neighbours, on the control channel and in the same poll. Two intervals of 0.5 s in quick succession are an
impairment. An owner prepares while its standby is overdue and a quorum is still heard (`EpochPreparer`).

**Test.** `StallLimitTest.relayHasAGrayFailure`. A relay that only sends stalls shards for 3.7 s instead of 5.2 s, and a starved one for
up to 4.5 s instead of 6.5 s.

**Cost.** A needless prepare phase defeats the standby's first ballot. The standby prepares again after 10 s, and a takeover takes
one more round trip until then.

**Still open on real posts.** At `eccd221`, one run of K51's script on four cores had a gap of 5,366 ms between saves.
The cause is not examined, and no test shows it.
