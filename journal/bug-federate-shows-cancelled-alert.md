# A federate kept an alias's alerts, and missed its stale mark (FE21, FE25, FE26)

**Found by** an independent record of two clusters (R9 and R10), and again by the independent test of federation in 0.4.0.

**How it showed.** A cancelled emergency of an alias showed for 5.5 s when its track re-entered the filter (FE25). After a separation, the primary kept the alias's emergency if it had a cancelled one of its own (FE26).
An alias's stale mark did not cross (FE21). An importer's stale mark also marked the origin's own position.

**Cause.** The importer ended the alerts that the export lacked, but read them from a version, which omits replaced alerts. It derived the stale mark from the primary's events alone.

**What failed.** In 0.4.0, only a lasting alert replaced an omitted one. That shortened FE25 from the alert's expiry to 5.5 s.

**Fix.** A statement [replaces the earlier one](federate-statements.md) at the owner. It marks a position as stale by a flag, and only while that federate moves the track.

**Tests.** `FederationTest.aliasesAlertsThatAreCancelledOutsideTheFilterNeverShow`, and `FederatedImportTest.separatedAliasTakesItsEmergencyFromAPrimaryWithALaterCancelledOne`, `staleMarkOfAnAliasCrosses` and
`importersStaleMarkLeavesTheOriginsPositionCurrent`.

**Cost.** None measured.
