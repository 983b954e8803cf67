# A slower sensor with rounded times never identified a track

**Found by** the independent check of recorded requests.

**How it showed.** A sensor that was 2 s behind a radar reported `hostile`, with a CoT type and times in whole seconds.
Every report was `superseded`, and the track stayed `unknown`.

**Cause.** [The test for a gateway's echo](bug-overtaken-identity.md) looked only at the form of a report.

**Fix.** Such a report is an echo only if it states the identity that the track
shows, or precedes a change of that identity.

**Test.** `OvertakenReportsTest.slowerSensorWithRoundedTimesIdentifiesATrackButAnEchoOfAnAmendmentDoesNot`.

**Cost.** None.
