# A second loss during a vote stalled a shard for over 5 s (R89)

Found by an independent check of a record, as one stall of 5.8 s between geostationary posts. No test showed it. Partly fixed.

**How it showed.** In the simulator, two members of a group were killed 0 to 2.8 s apart, in every order. Of 30 such runs, six stalled a shard for 5.6 to 6.4 s after the later kill.

**Cause.** [The trace](time-paths.md) shows a proposal that counted as final from its start, although its prepare phase takes 1.2 s. If its other member was lost
meanwhile, the vote still decided a group with a dead post. The copy and a second vote had to follow it.

**Fix.** A proposer takes back a proposal of present members if one of them becomes suspect before any accept request has left. The prepare phase goes on, and the
copy runs beside it. No voter has seen the value, so Paxos is unaffected. Five of the six runs now stall for 4.0 to 4.8 s.

**What remains.** Once the accept requests have left, the grant must be awaited. A copy, a phase and the first entry then take 3.0 s, which gives at most 5.1 s after a loss
that was just too late to be noticed. That window is about 0.15 s wide. The sixth run lost the runner 20 ms after its accept requests, of which only some left. The survivor had to complete that vote first.

A candidate that kept its copy across the useless grant would save a surviving standby 1.2 s. It would not help a surviving owner, which needs a prepare phase in the same time, and was not built.

**Tests.** `StallLimitTest.firstStandbyIsLostDuringTheVoteThatRemovesTheSecond` had 5.6 s, and has 3.9 s. `firstStandbyIsMissedJustAfterTheAcceptRequestsThatRemoveTheSecond` is an expected failure.
