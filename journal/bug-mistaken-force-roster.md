# The remedy for a mistaken `force-roster` could not be run (N50)

**Found by** the independent test of the operator's tools.

**How it showed.** Every command refused the real members as revoked, and a post that was installed from its bundle
exited with status 4.

**Cause.** `force-roster` writes its roster into every bundle, and nothing returned from it to a lower version.

**Fix.** The directory keeps the previous `cluster.toml`, and `update-bundles --undo-force-roster` restores it. The
runbook has that step.

The independent test's script expects the commands to trust the fenced posts again unasked. They cannot, since a fenced post may
have been captured, so the script still fails without the new step.

**Test.** `AdminResultsIT.mistakenForcedRosterIsUndone`.

**Cost.** `ca.pem.revoked` must be edited by hand on other machines that learned of the forced roster.
