# An AIS backlog was dated into the current minute (fixed)

**Found by** an independent test of the clients and connectors.

**How it showed.** A post was paused for 90 s while plain `!AIVDM` sentences waited in its socket. Turning vessels then
jumped back 550 m, and others stayed at a position that was 60 s old, with the age 0.

**Cause.** A message states only its second, and the feed took the time of decoding as its receipt.

**Tried and replaced.** `AisBacklog` gave each position the earliest minute after its vessel's previous message. That was a
guess. It failed for a stalled connection, for a backlog that took over 5 s to arrive, and for vessels that were new, reported rarely
or stated no second. Taking a busy sender's silence for a stall dated live positions minutes early.

**Fix.** A stalled sender's old message and a quiet sender's new one are the same bytes, so the feed no longer dates either
by a guess. After the post's own pause of over 50 s, `BacklogDetector` discards undated AIS and SBS positions, and counts them as
`backlog`, until they arrive at their earlier rate for 2 s, or for at most a minute. A connection whose last position was undated is
closed after 50 s of silence, which discards what its stalled path holds.

**Cost.** A pause costs a further 2 to 4 s of positions. A receiver in a quiet area must reconnect. Log times avoid both.

**Test.** `BacklogDetectorTest` and `FeedInputHandlerTest` replace `AisBacklogTest`.
