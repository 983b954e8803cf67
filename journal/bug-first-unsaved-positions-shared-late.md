# A cut-off group shares its first unsaved positions late (R48, open)

**Found by** [an independent check of the promises](promise-check.md).

**How it shows.** Positions from the first second of an outage reach the group's other posts after up to 2.8 s, not 2 s.

**Cause.** A post shares only once it has noticed that it has no quorum, and the message then still crosses two links. In the
simulator, a satellite post and a radio need 2.0 to 2.4 s, and two of a kind 1.6 to 1.8 s (two seeds each).

**Considered.** A report cannot be told from one that is about to be saved any sooner, since a save between satellite posts takes over a
second. Sharing every such report would send most of the load to every peer a second time. A shorter failure timeout would cause false
takeovers. Neither was built.

**Test.** `UnsavedFactsExchangeTest.reportAtTheStartOfAnOutageReachesTheGroupWithinTwoSeconds` is expected to fail.
