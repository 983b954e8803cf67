# A slower sensor's identity is superseded just after a takeover

**Found by** the independent check of recorded requests.

**How it showed.** The owner was killed after a radar's position. A slower sensor's change to `hostile`, observed before
that position, was `superseded`. Its first report from after that position applies.

**Cause.** Only the owner's memory had the time of each source's latest report.

**Fix.** For each track with several sources, `SourceTimesWitness` sends those times to the standby after each batch,
and to the successor in a handoff. A new owner uses them only if they are of the previous epoch and of the track's present
position, so a lost message cannot reverse a saved report. A source's first identity for another source's track needs no
such time, since the track shows that none of its reports was saved.

**Options.** Accepting every such report lets a retry reverse a later saved report of the same source, which is worse.
Storing the times with the track would change its attributes with every report of a second sensor, on every radio link.
Storing them among the log's operations would fill the table of idempotency keys.

**What remains.** The times are lost when both members restart, or when an epoch ends without an owner. They take at most
1% of the link per shard, which is 200 tracks a second at 10 Mbit/s and 5 on a radio, and a busier shard passes on only
that many. Sending all would take many times the bits of the positions.

**Test.** `SlowerSensorTest`, and `firstReportOfASlowerSensorIdentifiesATrackAtANewOwner` in `OvertakenReportsTest`. Its
`slowerSensorChangesItsIdentityAfterATakeover` gives the new owner only the stored log, and is expected to fail.

**Cost.** One message type, that share of the link, up to 50 ms of it before a handoff, and at most 10 MB per post.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. Each source's claims and their times are in the shard's log, and the witness is deleted. `OvertakenReportsTest.slowerSensorChangesItsIdentityAfterATakeover` passes.
