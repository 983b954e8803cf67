# A refused 7700 stays as a contact if its sensor changes posts (OU14, open)

**Found by** an independent test of [the fix at one post](bug-refused-signal-stays-as-contact.md).

**How it shows.** A cut-off post refuses an ADS-B record with 7700, and shows it as a contact. The sensor then sends 1200 to another post. After the outage, the first post still shows
the unsaved emergency, for the expiry time or at least 10 minutes.

**Cause.** Only the first post knows the signal, and only the second gets the denial.

**Rejected, by reasoning.** The contact could end the signal at a later saved squawk of its source. But a version keeps its facts while its view is unchanged, so a 1200 that is repeated after
the 7700 looks like the one before it. A later report that states no squawk would then end a real emergency.

**Test.** `LocalLayerApiTest.ordinarySquawkThatAnotherPostHasSavedEndsARefusedSignal` is expected to fail.
