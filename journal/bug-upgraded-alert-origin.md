# The cancellation of an alert that 0.2.0 stored can drop its track

**Found by** the review of [the rule for standalone alerts](bug-standalone-alert-on-live-track.md).

**How it showed.** In a unit test, a sensor reported a track without a domain or an affiliation, and then an alert. After
a conversion to data format 2, the cancellation dropped the track. Conversely, a track that began as an alert with a
domain stays until it expires.

**Cause.** Format 2 does not say whether a track began as its alert, so the owner infers it from the identity.

**Options.** None is exact: an alert that follows such a report, and one that its device sent twice, have the same stored
state and version. Keeping every track would leave a false one for each cancelled ATAK emergency, which is the usual
case. Version 0.2.0 dropped the track at every cancellation, and the next report brings it back.

**Test.** `RequestOrderTest.cancellationKeepsAnUnidentifiedTrackWithAnAlertOfDataFormat2`, expected to fail.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. The cancellation of such an alert keeps its track, marked stale, however the track began. `LegacyTracksTest` runs it.
