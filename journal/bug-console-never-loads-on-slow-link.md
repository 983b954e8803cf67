# A console behind a slow link left healthy posts and never finished loading

**Found by** an independent test of the clients.

**How it showed.** At 256 kbit/s with a queue of 2 s, a console that cleared its filter moved three times, and then
opened a new stream every 8 s.

**Cause.** Its own stream delayed the current post's answers, while idle posts answered at once. The data of each
abandoned stream then shared the link with the next, so no frame arrived within the timeout of 6 s.

**Fix.** A late answer causes no move while the stream is transferring tracks. The timeout of a transfer doubles each
time that it expires, up to 48 s.

**Test.** `console/test/unit/session.test.ts` and `stream-connection.test.ts`.

**Cost.** A post that pauses during a transfer is left after 6 s or more, not 2 s.
