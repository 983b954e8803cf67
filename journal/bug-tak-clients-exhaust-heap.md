# TAK clients exhausted the heap of a cut-off post (CN3)

**Found by** an independent test of the clients and connectors.

**How it showed.** With a heap of 512 MiB and 30,000 local contacts, the post ran out of memory at about the 60th client's picture.

**Cause.** Each connection kept about 220 bytes per contact, and a map entry for each track that it had to send again after the outage. At the reconnection, all connections then queued those ids at once.

**Fix.** `ClientMarkers` holds each id and its latest contact once, and a connection has four bits per id: whether it holds it, and with which alerts. Only an author keeps its own previous state.
A subscription moves the ids that its encoder asks for into its dirty set at once. An array of references to shared states was rejected, because each stalled client would retain a generation of them.

**Test.** `TakContactsTest.clientsShareOneCopyOfAContactUntilTheLastHasLeft` and `slowClientGetsTheEndOfAnAlertThatTheLatestContactLacks`.

**Cost.** One uncontended lock per update and TAK client.
