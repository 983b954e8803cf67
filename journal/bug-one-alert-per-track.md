# Another source's geofence breach ended an emergency

**Found by** an independent test of the core.

**How it showed.** A second source raised a geofence breach on a track with an emergency. When the breach was cancelled or
expired, the track had no alert.

**Cause.** A track has one alert, and a later one replaces its type, detail and validity.

**Fix.** A later alert no longer shortens the validity, so the track stays an alert until the emergency would
have expired.

**What remains.** The track shows the later type, and a cancellation ends both. A withdrawal names no alert, and any source
may cancel another's emergency. ATAK gives each alert a `uid` of its own, and is not affected.

**Tried and undone.** A breach left another source's emergency in place and was stored among the track's other alerts, and
that source's cancellation was `superseded`. An emergency, a breach and the breach's cancellation were submitted in all six
orders. The emergency survived only in the order of their times, and two cases became worse: the breach was `saved` but
never shown, and its source could no longer cancel the emergency, even with a second cancellation.

The other orders fail for two reasons. An emergency that arrives after the breach or the cancellation is superseded by it.
A cancellation that overtakes its breach cannot be told from a cancellation of the emergency, so the late breach would have
to restore an ended emergency. A full fix needs withdrawals that name their alert, and an alert per source in the stored
track, the API and CoT. That was not built.

**Test.** `RequestOrderTest.anotherSourcesAlertDoesNotShortenAnEmergency`. Its
`emergencyOutlastsAnotherSourcesCancelledBreach` is expected to fail.

**Cost.** A breach on such a track is shown for longer than its own validity, and a source can end its alert early only by
cancelling it.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. A track has an alert of each kind, and a cancellation covers only the kinds that it names or that its source raised. `RequestOrderTest.emergencyOutlastsAnotherSourcesCancelledBreach` passes.
