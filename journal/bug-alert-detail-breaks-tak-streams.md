# One alert's detail made malformed CoT (RV8)

**Found by** an independent review.

**How it showed.** The element `remarks-extra` got the end tag of `remarks`. A protobuf client lost the whole write, and stayed
connected.

**Cause.** A regular expression edited serialized XML, and a failed write was ignored.

**Fix.** The remarks, the search for `link` and `emergency`, and the typed protobuf details all work on `CotElement` trees. An
alert's detail cannot cancel it. A failed write closes the connection.

**Test.** `CotTrackFieldsTest.detailOfAnAlertCannotBreakItsEvent`.

**Cost.** One more parse of each alert's detail, and of each protobuf event, which all clients share.
