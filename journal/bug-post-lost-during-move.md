# The loss of a post during a move stalls the shard for over 5 s

K48 and K57. Found by the project's own fault tests. An independent check of a record reproduced K48. Open.

**How it shows.** On real posts, a successor that was lost while it received a shard stalled it for 7.8 s. An owner that is lost
during its own proposal has the same effect.

**Cause.** The lost post's vote must be completed before another can start, so the shard waits for two decisions. At a round trip
of 1.2 s, those exceed the bound.

**Attempts.** None in this version.

**Test.** `StallLimitTest.successorIsLostDuringAHandoff` (10 of 12 times of loss, up to 6.9 s) and
`ownerIsLostDuringItsOwnProposal` (9 of 12, up to 6.0 s) are expected failures.
