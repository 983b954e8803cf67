# A feed cannot tell two programs of one host from one that reconnects (K22, open)

**Found by** the review of known bugs, and reproduced by an independent test.

**How it showed.** Two programs that connect in turn are one source, so the second overwrites the first's affiliation. A
program that reconnects past a half-open connection, or changes its UDP port, conflicts with itself.

**Cause.** CoT, SBS and AIS do not name their sender, so `FeedSenders` has only addresses and sockets.

**Options.** No rule can be right in both cases. A connection that says `hostile` and closes, followed by one that says
`friend`, is the same traffic from one program and from two. The same holds if the first stays open and silent. A port
as part of the name would make every reconnection a conflict. Programs that each have their own feed are always
distinct. A false conflict now [always ends](bug-unsupported-identity.md) after a third of the expiry time.

**Test.** `FeedSendersTest.twoProgramsThatConnectInTurnAreTwoSources`, expected to fail.
