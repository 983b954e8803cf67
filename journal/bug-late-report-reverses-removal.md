# A late report reversed a drop, a withdrawal or a cancellation (N2)

**Found by** the independent tests of the clients, of the connectors and of the core.

**How it showed.** Reports waited at a paused or isolated post while their tracks were removed elsewhere. They then
revived the tracks, and a cancelled emergency returned for a day.

**Cause.** A report was compared only with the last observation. A drop's time was not read, and a withdrawal's was not
stored.

**Fix.** The track stores both, also across a revival, and a report that was observed earlier is superseded. Positions
get no tolerance, since a slow clock only delays the track's return by its error. An alert gets 5 s against another
clock's removal, because ATAK sends it once.

**Test.** `RequestOrderTest.reportBeforeADropOrAWithdrawalIsSupersededAndALaterOneEndsIt` and
`alertBeforeItsCancellationIsSuperseded`.

**Cost.** A source whose reports arrive a minute late revives a dropped track a minute later than before. See [the order
of requests](request-order.md).
