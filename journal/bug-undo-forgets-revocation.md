# `--undo-force-roster` forgot other revocations

**Found by** the independent test of the fix for a mistaken `force-roster`.

**How it showed.** After the undo, a post that had been revoked from another machine received the administrator's token.

**Cause.** The undo deleted all of `ca.pem.revoked`, on the wrong guess that `cluster.toml` has every revocation.

**Fix.** The administrator names the posts to trust again, and only their lines are removed.

**Test.** `ClusterInitializerTest.undoOfAForcedRosterKeepsOtherRevocations`.

**Cost.** None.
