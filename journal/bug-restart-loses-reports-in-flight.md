# A restart early in an outage lost a feed's reports (CN4, OU8)

**Found by** an independent test of the clients and connectors.

**How it showed.** A post was killed 3 s after it had lost its link. None of the 100 markers that it had accepted meanwhile was ever saved, although all stayed as contacts.

**Cause.** An ordinary report entered the retry table only with its first result, which takes 4.5 s when the link has just failed.

**Fix.** `OpenAttempts` lists the batches without results. While the post is not connected or misses any shard's owner (OU8, a site's outage, which the first fix overlooked), each poll of the file adds their requests that have a contact or no reachable owner. A clean stop adds all.
Adding every report at its receipt was rejected, because it would put the table's lock and compaction on the usual path.

**Test.** `FeedSubmitterTest.restartLosesNoReportThatAwaitsItsFirstResult`.

**Cost.** Two locks per batch. A crash still loses what arrived before the post noticed the outage, if it follows within about a second of that.
