# A deposed owner gave final answers from its old log (N9)

**Found by** the independent test of outages.

**How it showed.** An owner that resumed after a takeover answered `superseded` to a cancellation and a name, and "does
not exist" to an amendment. Nothing retried them.

**Cause.** A result that appended nothing waited at most for an index that the standby had acknowledged earlier.

**Fix.** Each result that depends on the state of the log waits for a later acknowledgement. If no change is pending,
the owner takes an empty index for that. A report that is not later than the position needs none, because that stays
true in every epoch. The first version never cleared its flag for the pending index, so only the first such result
waited; the tests found that.

**Test.** `RolesTest.ownerDeniesThatATrackExistsOnlyWhileItsStandbyConfirmsTheEpoch` and
`isolatedOwnerDoesNotSupersedeAWithdrawal`.

**Cost.** These results, including `implausible`, take as long as a saved one, and add an empty log entry to an
otherwise idle shard.
