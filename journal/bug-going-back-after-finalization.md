# The runbook for going back after `finalize-upgrade` left no post that starts (OT3)

**Found by** an independent test of the operator's tools.

**How it showed.** With the copies that the runbook names, 0.4.0 ended at every post with "the cluster has version 8".

**Cause.** `NAME.roster` lies beside `post.toml`, so it is in neither copy, and it has the new cluster version. It exists so that the loss of a
data directory loses no revocation, and the released build cannot be changed.

**Fix.** The runbook says to delete that file, to install the earlier `cluster.toml`, and to repeat later revocations.

**Test.** The finder's script passes with those steps, on the real 0.4.0. No test of the repository runs them.

**Cost.** None.
