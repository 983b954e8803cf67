# `watch` and the WebSocket did not say why a track had gone

**Found by** an independent test of the clients, from reading.

**How it showed.** `watch` printed a drop that it had missed as "left the filter". Neither it nor the WebSocket named the
primary of a merged id, and an import that was no longer shared looked dropped. A track without a fix was printed at 0, 0.

**Cause.** `PictureObserver.onRemoval` had one boolean, `Track` lacked `no_fix` and `unshared_by`, and the binary drop
record has no text.

**Fix.** Observers get a `Removal`, and `Track` has both fields. A JSON message precedes an alias's drop record in
`trackpicture.v3`. Readers ignore unknown messages, whereas a longer record would have needed another subprotocol.

**Test.** `WatchPrinterTest.removalStatesItsCause`, `ClientPictureTest.removalOfAnAliasNamesItsPrimary` and the test
before it, and `StreamApiTest.version3NamesThePrimaryBeforeTheDropOfAnAlias`.

**Cost.** About 60 bytes per merge on a WebSocket.
