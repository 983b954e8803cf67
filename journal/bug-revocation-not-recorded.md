# A restore or a forced roster lost a revocation that was made with `--cluster` (OT1, OT2)

**Found by** an independent test of the operator's tools.

**How it showed.** An administrator revoked the token that the command itself used, or revoked a token at a post without a quorum that was
then destroyed. After `admin restore` or `admin force-roster` with the same `--cluster`, the token worked again.

**Cause.** The directory learned of a revocation only from the roster that it read afterwards. The revoked token could not read it, and a
revocation without a quorum is not in it. The repetition of a lost revocation had the same mistake: any answer, also 202, removed it from
`pending-revocations.txt`. Revoking the connected post was a third case.

**Fix.** `admin revoke` adds each accepted revocation to that file, and only a roster that has it removes it. The second way to remove one is deleted.
Recording it before the command was rejected, because a revocation that the cluster refuses for good would then fail every later `update-bundles`.

Both commands also repeated the revocations only if every shard saved in time, and said nothing otherwise. They now repeat them in either case.

**Tests.** `AdminCommandsTest.revocationIsRepeatedUntilARosterHasIt` and `revocationIsRepeatedAlthoughAShardStaysStopped`. The scripted post of
`undoOfAForcedRosterRepeatsItsRevocationsUntilTheySucceed` now adds the revocation to its roster, as a real one does.

**Cost.** `update-bundles` repeats a revocation that still waits for a quorum.
