# An alert's expiry dropped a marker that was still valid

**Found by** an independent test of the core.

**How it showed.** A marker with a validity of a day got a geofence breach with one of 20 s, and was dropped when that expired.

**Cause.** The alert's validity replaced the track's, which only the end of the alert restored.

**Fix.** A track's lifetime includes the validity that its alert hides.

**Test.** `RequestOrderTest.trackOutlastsItsAlertForItsOwnValidity`.

**Cost.** None.
