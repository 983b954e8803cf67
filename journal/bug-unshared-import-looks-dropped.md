# A retracted import looked cancelled, at the wrong time (FE24)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** `dropped_at` was the last observation or an old local drop. A live emergency that left the filter got the message of an operator's drop.

**Cause.** The encoders read only the local scope's drop, and no field marked a retraction.

**Fix.** `dropped_at` is the time of the retraction, and `revived_at` follows it. `unshared_by` names a federate whose retraction alone hides the track or an alert, and the console says so.

**Tests.** `TrackFieldsApiTest.retractedImportHasTheTimeOfItsRetractionAndNamesItsFederate`, and the console's `scene.test.ts`.

**Cost.** The last byte of a binary drop can be 2.
