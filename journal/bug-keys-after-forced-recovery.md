# A forced recovery forgot idempotency keys (K23)

**Found by** the project's own records.

**How it showed.** After the loss of a pair and of both posts that witnessed its keys, a repeated decision was applied
again. It was not reproduced on real posts.

**Cause.** A decision's effect reaches every replica, but its key reached only four posts.

**Fix.** A track's state carries the ids of its last eight saved operations, so whichever replica supplies the effect
also supplies the key. A request with a stated time is idempotent without any key.

**Second fix.** Before an id leaves that list, a fast standby sends it to up to 22 fast posts (`OperationWitnessTest`).

**Third fix.** Witnesses kept ids only in memory, and a merge ignored those from before a recovery from disks. They now
store them, and such ids count (`OperationWitnessTest.keyThatItsTrackNoLongerListsOutlivesRestartsAndThePair`). A
witness's earlier drop of a source no longer replaces a later one (`WitnessedOperationsTest`). An independent
test of that fix found the same loss after `force-roster`, whose fence hid the recoveries from disks. A witness now sends
the grant before the fence, unless it has restarted since. The proposer's own is not enough, because that can be a new
post (`keyFromBeforeARecoveryFromDisksOutlivesAForcedRoster`).

That loss had two more causes. A member of the pair was no witness, and deleted its log after a move; it now witnesses the
ids that leave a track's list. And after a fence, a post whose replica was not ahead of the proposer's sent no ids.
`OperationWitnessTest` has a test for each.

**What remains.** A request without a stated time is still applied again if its pair is
lost, and either eight later operations on its track were saved and no fast post that got its id is reachable, or its
first result was `superseded` and both witnesses are lost. An unbounded list would be sent to every radio with each
decision.

An independent test of the third fix showed one more case on real posts, which that fix did not cause. After a restart
of the cluster and `force-roster`, the sole survivor restarted before the added post ran. A repeated amendment then
replaced nine later ones. The probable cause is that the grant before the fence is only in memory, so the merge discards
the witnessed id. Storing that grant would change the data format, and was not tried.
`OperationWitnessTest.keyFromBeforeARecoveryFromDisksOutlivesARestartAfterTheFence` is expected to fail.

**Test.** `RequestOrderTest.keyOutlivesTheLossOfBothLogs`. `keyOutlivesTheLossOfBothLogsAfterManyDecisionsOnItsTrack` is
expected to fail.

**Cost.** Up to 16 bytes for each listed operation, in the state and in each version that a decision makes. From
a track's eighth decision in 30 minutes, each costs one message to every fast post. A witness writes
one record for each such message, and data format 3 has a new record type.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. A decision that states its time needs no key. For 30 minutes after a forced recovery, one with only a key is refused as `ambiguous_order`, because a new decision and the repetition of a lost one are the same request. The witnesses are deleted. `StoredKeysTest` runs both histories.
