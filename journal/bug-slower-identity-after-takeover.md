# A slower sensor's identity is superseded just after a takeover (open)

**Found by** the independent check of recorded requests.

**How it showed.** The owner was killed after a radar's position. A slower sensor's change to `hostile`, observed before
that position, was `superseded`. Its first report from after that position applies.

**Cause.** Only the owner's memory has the time of each source's latest report.

**Options.** Accepting such a report lets a retry reverse a later saved report of the same source, which is worse.
Storing the times would change a track's attributes with every report of a second sensor, on every radio link. That was
not built.

**Test.** `OvertakenReportsTest.slowerSensorChangesItsIdentityAfterATakeover`, expected to fail.
