# A stall of the client made it leave a healthy post

**Found by** an independent test of the clients and connectors.

**How it showed.** `watch` was stopped for 5 s. It then moved to a cut-off post and stayed there.

**Cause.** `ResponseWaiter` counted its own process's stall toward the timeout, although the post's data waited in the
socket.

**Fix.** One poll counts for at most 250 ms.

**Test.** `TrackPictureClientTest.stallOfTheClientDoesNotCountTowardATimeout`.

**Cost.** None.
