# N22: a post without its state fell back to its installed roster

**Found by.** An independent test of the operator's tools.

**Symptom.** After a restart with an empty or corrupt data directory, a post accepted revoked tokens, even for
`force-roster`. If its first peers had been replaced, it never rejoined.

**Cause.** The learned roster was only in `state/`. Nothing refreshes the `cluster.toml` on a post's machine.

**Fix.** `RosterCopy` keeps a checksummed copy of the roster and the addresses in `NAME.roster`, both beside `post.toml`
and in the data directory. A start takes the newest of these and `cluster.toml`. The installed roster itself is never
copied, so replacing a wrong `cluster.toml` still undoes it. `Learner` now also sends a roster that is in no stored
decision. `force-roster` is refused if no survivor has stored state, because nothing then confirms the roster.

**Rejected.** A copy only in the data directory does not survive the runbook's empty start. Refusing every token until a
peer answers would also refuse `status` and `set-address`, which an administrator needs to make a peer answer. A new
machine with an old bundle therefore still accepts a revoked token for those two until it reaches a peer.

**Second find.** An independent test of this fix showed that a survivor with a copied data directory was refused too,
because a copy has the identity of an empty disk. The refusal now also requires that the post knows no grant.

**Test.** `PostProcessIT.revocationOutlastsDataDirectoryWithoutAnyPeer` and
`ForcedRosterTest.commandIsRefusedIfEverySurvivorHasAnEmptyDisk`.

**Cost.** Two small files. Survivors that have all lost their disks must be joined by enough reinstalled posts for a
quorum.
