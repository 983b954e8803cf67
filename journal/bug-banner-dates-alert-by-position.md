# The banner dated an emergency without a fix by its track's position

**Found by** an independent test of the clients.

**How it showed.** A new emergency on a track whose position was 20 minutes old appeared as 20 minutes old.

**Cause.** The stream did not carry the time of an alert.

**Fix.** A track with an alert has `alerted_at`, which the banner uses.

**Test.** `console/test/unit/scene.test.ts` and `TrackDetailsApiTest`.

**Cost.** None.
