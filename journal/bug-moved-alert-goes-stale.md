# TAK clients got a moved alert with the stale time of a position

**Found by** a lead of the independent test of the connectors, and reproduced on real posts.

**How it showed.** A position with a validity of 20 s moved an emergency. TAK clients got the emergency with a `stale`
20 s later, although it stayed active for a day.

**Cause.** `CotEncoder` used only the position's validity.

**Fix.** An alert's `stale` is at least the end of the alert. The API's `stale` still describes the position.

**Test.** `CotEncoderTest.movedAlertIsNotStaleBeforeItsValidityEnds`.

**Cost.** None.
