# Firefox delayed the console's stream for up to a minute after an outage

**Found by** an independent test of the clients.

**How it showed.** After its post had been stopped for 110 s, a console in Firefox kept its old picture for another 18 to
34 s.

**Cause.** Firefox delays each WebSocket after a failed one by 1.5 times more, up to 60 s, and the console opened one every
second.

**Fix.** After a socket that did not open, the console repeats an empty read over HTTP until the post serves its picture.

**Test.** `console/test/unit/stream-connection.test.ts`.

**Cost.** Such a reconnection takes one more request.
