# `Outbox.addEntry` threw, and the entry was saved later (NC5)

**Found by** an independent test of the clients.

**How it showed.** The call threw a timeout at a paused post. After its resumption the post saved the entry, and the
caller had nothing with which to cancel it.

**Cause.** The method passed on an exception that left the request in doubt.

**Fix.** The same request, with its key and time, goes to the next post. The entry lists the posts in doubt, is `UNKNOWN`
while one of them can save it, and `cancelEntry` cancels their copies too. If no post answers, it is `UNACKNOWLEDGED`.
A 507, with which a post refuses an entry, counts as having no effect.

Returning a result in doubt without a second attempt was rejected. A program that retried after the exception would
then have lost the entry whenever the first post had never received it.

**Test.** The last three tests of `OutboxTest`.

**Cost.** Two posts can hold the same entry. The owner applies it once.
