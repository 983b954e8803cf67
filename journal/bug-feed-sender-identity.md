# A feed cannot tell two programs of one host from one that reconnects (K22, partly open)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** Two programs that connect in turn are one source, so the second overwrites the first's affiliation. A
program that reconnects past a half-open connection, or changes its UDP port, conflicts with itself.

**Cause.** CoT, SBS and AIS do not name their sender, so `FeedSenders` has only addresses and sockets.

**Fix.** A connection that fails without having sent anything since a later one began was half-open, so the later one
takes its name. TCP keepalive finds that within 2 minutes. Any other false conflict [ends](bug-unsupported-identity.md)
after a third of the expiry time.

**Why the rest has no fix.** A second developer checked the reproducing script. Its case `in-turn` and the control of
its case `half-open` send the same events: `hostile` twice, a close, and `friend` twice on a new connection. One expects
`hostile` and the other `friend`. The same holds for the case `half-open` and the control of `in-turn`, which leave the
first connection open. Programs that each have their own feed are always distinct.

**Test.** `FeedSendersTest.reconnectionGetsItsNameBackWhenTheHalfOpenConnectionFails`.
`twoProgramsThatConnectInTurnAreTwoSources` is expected to fail.
