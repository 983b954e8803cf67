# `drop-source` acted on an old picture

**Found by** the independent test of the operator's tools.

**How it showed.** At a radio that was catching up, the command dropped tracks with a saved amendment or another
source's emergency. At a busy radio it counted the same drops repeatedly, and ended while most tracks remained.

**Cause.** Only the post that received the command checked that a track belonged to the source alone, in its own
picture. The owner saved each drop, also that of a track which was already dropped.

**Fix.** Each drop names the source. The owner supersedes it unless the track is live and belongs only to that source,
and such a track counts as neither dropped nor remaining. The command prefers a fast post that does not lag. A refusal at a
lagging post would have left the same race within the usual lag.

**Tests.** `SourceDropTest` and `AdminCommandsTest.dropSourceSkipsAPostThatLags`.

**Cost.** A forwarded withdrawal has one more byte, and one of `drop-source` also has the source's name.
