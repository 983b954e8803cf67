# An abandoned roster can return after a downgrade (open)

**Found by** the independent test of the operator's tools.

**How it showed.** A post that was off during a downgrade returns with a roster of a higher version, which replaces the
cluster's. A post that was added meanwhile is then no member. [Missing revocations are
repeated](bug-abandoned-roster-undoes-revocation.md), unless every post that knew them restarts first. We guessed that
two rosters of one version would both stay, but on real posts the decided one replaced the other.

**Cause.** The post did not run the earlier release, so it keeps `NAME.roster`, and posts compare rosters only by
version.

**Fix.** None yet, apart from the manual's step of deleting the file. Deleting it at every migration [lost
revocations](bug-undetected-restores.md) after a restore.

**Test.** None yet.

**Cost.** None.
