# A forced recovery forgot idempotency keys (K23)

**Found by** the project's own records.

**How it showed.** After the loss of a pair and of both posts that witnessed its keys, a repeated decision was applied
again. It was not reproduced on real posts.

**Cause.** A decision's effect reaches every replica, but its key reached only four posts.

**Fix.** A track's state carries the ids of its last eight saved operations, so whichever replica supplies the effect
also supplies the key. A request with a stated time is idempotent without any key.

**What remains.** A request without a stated time is still applied again if its pair and both witnesses are lost, and
either eight later operations on its track were saved or its first result was `superseded`. An unbounded list would be
sent to every radio with each decision.

**Test.** `RequestOrderTest.keyOutlivesTheLossOfBothLogs`. `keyOutlivesTheLossOfBothLogsAfterManyDecisionsOnItsTrack` is
expected to fail.

**Cost.** Up to 16 bytes for each listed operation, in the state and in each version that a decision makes.
