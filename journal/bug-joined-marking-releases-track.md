# A joined marking that was read back told TAK clients to release the track (OU11)

**Found by** an independent test of the fixes to markings.

**How it showed.** A replay or an import stated `SECRET + CONFIDENTIAL REL TO USA, GBR`. TAK clients got `access="SECRET"` with `releasableTo="USA, GBR"`.

**Cause.** A text was split into its markings only if the track had a second one.

**Fix.** It is always split.

**Test.** `ReplacedMarkingTest.joinedTextOfOneSourceCountsAsItsMarkings`.

**Cost.** None.
