# Another source's geofence breach ended an emergency (partly open)

**Found by** an independent test of the core.

**How it showed.** A second source raised a geofence breach on a track with an emergency. When the breach was cancelled or
expired, the track had no alert.

**Cause.** A track has one alert, and a later one replaces its type, detail and validity.

**Fix.** A later alert no longer shortens the validity, so the track stays an alert until the emergency would
have expired.

**What remains.** The track shows the later type, and a cancellation ends both. A withdrawal names no alert, and any source
may cancel another's emergency, so ignoring the breach would not help either. A full fix needs an alert per source in the
stored track, the API and CoT, and was not attempted. ATAK gives each alert a `uid` of its own, and is not affected.

**Test.** `RequestOrderTest.anotherSourcesAlertDoesNotShortenAnEmergency`. Its
`emergencyOutlastsAnotherSourcesCancelledBreach` is expected to fail.

**Cost.** A breach on such a track is shown for longer than its own validity, and a source can end its alert early only by
cancelling it.
