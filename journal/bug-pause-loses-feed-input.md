# A post's pause lost a feed's events, or misdated them (NC8, NC10, NC11)

**Found by** an independent test of clients and connectors.

**How it showed.** After 125 s, a `connect_tcp` feed discarded the emergency in its socket. After 62 s, vessels with a ZDA clock
stepped back with a fresh time, and after 20 s so did undated SBS aircraft.

**Cause.** A read timeout fired before the read. The receiver's clock ran on through the pause. SBS had the 50 s limit of AIS,
although its lines have no second.

**Fix.** TCP keepalive replaces the read timeout, as for listeners, so a quiet source also keeps its connection. A clock that is
stated regularly stands still during a silence of over 50 s. Other undated backlogs are discarded after a pause of 5 s. A repeated
or invalid SBS position still raises its signal.

**Rejected or failed.** An undated connection is still closed after 50 s of silence. Keeping it open would have to discard every position
of a slow sender, because a stall looks the same. An orderly close let the next write of a sender that never reads succeed, and lost it.
The close is now a reset, so that write fails (`FeedInputHandlerTest.closeAfterSilenceResetsTheConnection`). What a stalled path holds is still discarded.

**Test.** `FeedServerTest.connectionToASourceHasKeepaliveAndNoReadTimeout`,
`LogClockTest.messageThatHasWaitedKeepsTheTimeOfItsClock`, `BacklogDetectorTest`,
`DistressSignalsTest.repeatedOrInvalidPositionStillRaisesItsSignal`.

**Cost.** After a pause of 5 s, undated SBS positions are discarded for at least 2 s.
