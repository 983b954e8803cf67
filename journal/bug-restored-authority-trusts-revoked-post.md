# A restored directory sent its token to a revoked post

**Found by** the independent test of the operator's tools.

**How it showed.** After the documented restore of `authority/`, `status` sent the new administrator's token to a post
that had been revoked after the backup.

**Cause.** The restored roster is that of the backup, and only an authenticated status listed later revocations.

**Fix.** `/healthz` lists the revoked posts in a header. A restore leaves `cluster.toml.restored`. While that file
exists, a command first asks every post without a token, needs the answers of a quorum, and avoids each post that any
answer lists. A captured post can list the others, so those answers are not stored, and `--post` names whom to believe.
A connected post's status that confirms them ends the check. A new backup after each revocation was rejected as the only
remedy, because nothing shows that it is missing.

**Test.** The `restoredDirectory` tests of `AdminCommandsTest`.

**Cost.** After a restore, a command needs `--post` or `--url` if most voters of the backup are unreachable or run an
earlier release. The names of revoked posts need no token.
