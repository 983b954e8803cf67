# An AIS backlog was dated into the current minute (partly open)

**Found by** an independent test of the clients and connectors.

**How it showed.** A post was paused for 90 s while plain `!AIVDM` sentences waited in its socket. Turning vessels then
jumped back 550 m, and others stayed at a position that was 60 s old, with the age 0.

**Cause.** A message states only its second, and the feed took the time of decoding as its receipt. An old message got the
latest time and superseded the rest.

**Fix.** After the post's own pause of over 52 s, `AisBacklog` gives each position the earliest minute that follows its
vessel's previous message, for at most 5 s. The sender must have heard that vessel in the minute before the pause.

**What remains.** A stalled connection looks like silence, and the end of a backlog that takes over 5 s to arrive is dated
as before. So are vessels that are new, report rarely or state no second, and a delayed copy advances its vessel by a
minute. A receiver that adds log times avoids all of these.

**Tried.** Taking a busy sender's silence for a stall was undone. A test of that change showed that it dated live positions
minutes early after an outage, and lost half of those of a gateway that sends a batch every 55 s. Dating a new
vessel from the start of the pause was undone for the same reason.

**Test.** `AisBacklogTest`. Its `backlogOfAStalledConnectionKeepsItsTimes` and
`backlogOfAVesselThatIsFirstHeardInAPauseKeepsItsTimes` are expected to fail.

**Cost.** In a paused post's backlog, a vessel whose messages have a gap of over 55 s is dated too early by whole minutes.
