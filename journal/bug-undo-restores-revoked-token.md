# Undoing a forced roster made a revoked token valid again

**Found by** the independent test of the operator's tools.

**How it showed.** A token was revoked after a mistaken `force-roster`. After the runbook's remedy, the cluster accepted
it, and nothing had said so.

**Cause.** Only the abandoned side had the revocation, and the undo replaced the administrator's copy of its roster.

**Fix.** The undo writes that roster's revoked names to `pending-revocations.txt`, and revokes them at the restored
posts. If that fails it exits with 1, and the next `update-bundles` tries again. A revocation that was made without
`--cluster` is not in that copy, so the runbook says to repeat it.

**Test.** `AdminCommandsTest.undoOfAForcedRosterRepeatsItsRevocationsUntilTheySucceed`.

**Cost.** None.
