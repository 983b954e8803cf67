# A second upgrade made a revoked token valid again

**Found by** the independent test of the operator's tools.

**How it showed.** A cluster was upgraded, changed its roster twice, went back to 0.2.0 with copies of its data, and
revoked a token. After the next upgrade, every post accepted the token.

**Cause.** `NAME.roster`, from [an earlier fix](bug-roster-lost-with-disk.md), is outside the data directory. It kept the
abandoned roster, whose version was higher than that of the stored one.

**Fix.** Converting a data directory of an earlier release first deletes `NAME.roster`, which can then
only be left over. The manual says to copy the administrator's directory too, whose bundles have the same problem.

**Test.** `DataDirectoryTest.onlyAMigrationDeletesTheFilesThatADowngradeHasLeft`.

**Cost.** None since [a later fix](bug-undetected-restores.md), which keeps the file if no earlier release has run.
