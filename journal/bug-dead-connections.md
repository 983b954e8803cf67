# N27: a feed never reconnected, and dead connections kept their slots

**Found by.** A code review, and an independent test of the clients.

**Symptom.** A `connect_tcp` feed stopped for good after one failure to create a socket. Vanished senders held the feed
connections for two hours, and a stream that was never read stayed open.

**Cause.** The next attempt waited for the close of a channel that was never opened. Accepted sockets had the kernel's
default keepalive. Only the last message of a response had a timeout.

**Fix.** A failed connect schedules the next attempt. Keepalive ends a dead connection within 120 s.
`StalledReaderHandler` closes an HTTP or WebSocket stream of which no write completes for 120 s. Also, the feeds' name
lookups have left the common pool, for which the protocol thread waits, and peers' names are looked up concurrently;
these two come from reading and have no test.

**Test.** `FeedServerTest` and `BlockedRequestApiTest.streamIsClosedOnceItsClientHasNotReadForTwoMinutes`.

**Cost.** A sender must reconnect after a link outage of over one to two minutes.
