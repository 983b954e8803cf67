# Any sensor overwrote a value that 0.1.0 had stored (K9)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** After the upgrade, a second sensor turned `hostile` into `friend` without a conflict.

**Cause.** Data format 1 has no sources, and `DescriptionMerge` let any report replace a value without one.

**Fix.** Such a value is contradicted like any other. The first sensor that states it becomes its source.

**Test.** `IdentitySupportTest.valueWithoutASourceIsContradictedUntilASourceAdoptsIt`.

**Cost.** A sensor that changes its own value in its first report after the upgrade conflicts with it for a third of the
expiry time.
