# An AIS backlog was dated into the current minute (partly open)

**Found by** an independent test of the clients and connectors.

**How it showed.** A post was paused for 90 s while plain `!AIVDM` sentences waited in its socket. Turning vessels then
jumped back 550 m, and others stayed at a position that was 60 s old, with the age 0.

**Cause.** A message states only its second, and the feed took the time of decoding as its receipt. An old message got the
latest time and superseded the rest.

**Fix.** `AisBacklog` suspects a backlog after the post's own pause, or a busy sender's silence, of over 52 s. For at most
5 s, each position then gets the earliest minute that follows the start of the wait and its transponder's previous message.

**What remains.** A stalled connection of a sender with under 20 positions a minute looks like silence, and the end of a
backlog that takes over 5 s to arrive is dated as before. To suspect every silence would date most messages of a quiet
receiver too early. A receiver that adds log times avoids both cases.

**Test.** `AisBacklogTest`. Its `backlogOfAQuietSendersStalledConnectionKeepsItsTimes` is expected to fail.

**Cost.** If a busy sender was really silent, its first 5 s of positions are dated too early, by up to that silence.
