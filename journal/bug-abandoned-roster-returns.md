# An abandoned roster can return after a downgrade (fixed in 0.4.0)

**Found by** the independent test of the operator's tools.

**How it showed.** A post that was off during a downgrade returned with a roster of a higher version, which replaced the
cluster's. A post that was added meanwhile was then no member, and ended with an internal error.

**Cause.** The post did not run the earlier release, so it keeps `NAME.roster`, and posts compared rosters only by
version. Deleting the file at every migration [lost revocations](bug-undetected-restores.md) after a restore.

**Fix.** Within an era, a roster never loses a post, a retirement or a revocation. A roster from a file now travels as
`ConfiguredRoster`, not as a decision. A post whose decided roster it would revert refuses it and answers with that
decision, which the sender then takes although its version is lower. The sender
[repeats its own revocations](bug-abandoned-roster-undoes-revocation.md).

**Still open.** A second post that has also missed the change cannot tell the two histories apart. If it hears the
returning post first, it stores that roster as a decision, and all others follow. A roster that was forced in the
abandoned history is not compared either, because a forced roster may lack changes. The manual's step of deleting the
file prevents both.

**Rejected.** Applying the rule to decided rosters too would make a running cluster return to a lower version, and decide
that version's successor twice, when a post comes back with a change that a restore has undone.

**Test.** `AbandonedRosterTest`, in which `revocationStaysIfAnotherOutdatedPostIsReachedFirst` is expected to fail.

**Cost.** One message type in protocol 6.

## Fix in 0.4.0

A roster carries its [history](history-id.md), and each upgrade decides a new one. A configured roster of another history is
never sent, and yields to the stored one; only its revocations are kept. The message `ConfiguredRoster` is deleted. All
cases of `AbandonedRosterTest` pass, with the abandoned roster in its own history.
