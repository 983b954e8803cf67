# Four new track rules each missed a case

**Found by** the independent test of those fixes.

**How it showed.** An untagged echo through the alert's own gateway reversed a cancellation. A source that added
`hostile` to a radar's own time and position was taken for an echo. `drop-source` dropped a radar's track whose domain a
slower source had refined. A local contact could not be corrected with the same `observed_at`.

**Cause.** The alert's own source was exempt from the test for echoes, an equal position alone counted as an echo, only
a position marked a track as shared, and local contacts reduced an entry to its report.

**Fix.** The exemption holds only for a track with one source. An echo must have a shown identity. A change of the
primary source marks the track as shared. A local contact accepts a later entry with other values.

**Test.** `AlertCopiesTest`, `OvertakenReportsTest`, `LocalContactsApiTest`. The track of `echoOfAGatewaySetsNoValue`
now has the affiliation that its echo states, as a real echo requires.

**Cost.** None.
