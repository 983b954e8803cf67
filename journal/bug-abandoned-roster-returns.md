# An abandoned roster can return after a downgrade (open)

**Found by** the independent test of the operator's tools, by reading.

**How it showed.** A post whose abandoned roster has the same version as the cluster's keeps it until the next change,
and accepts a token that was revoked during the downgrade. One with a higher version replaces the cluster's, including
posts that were added meanwhile. Its [missing revocations are repeated](bug-abandoned-roster-undoes-revocation.md),
unless every post that knew them restarts first.

**Cause.** The post did not run the earlier release, so it keeps `NAME.roster`, and posts compare rosters only by
version.

**Fix.** None yet, apart from the manual's step of deleting the file. Deleting it at every migration [lost
revocations](bug-undetected-restores.md) after a restore. Rosters record no ancestry, so neither of two with one version
can be recognized as the abandoned one.

**Test.** `OutdatedRosterTest.postWithAnotherRosterOfTheSameVersionLearnsTheRevocation`, expected to fail.

**Cost.** None.
