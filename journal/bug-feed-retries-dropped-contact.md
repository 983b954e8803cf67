# A feed's retry saved a contact that an operator had dropped

**Found by** an independent test of the clients and connectors, and by reading the code for
the mistake of [the console](bug-console-repeats-dropped-contact.md).

**How it showed.** An operator dropped a local contact at a cut-off post. After the outage the feed retried its report,
and the track appeared at every post.

**Cause.** The drop ended the contact, but reached neither the owner nor the feed.

**Fix.** A feed discards a waiting report that precedes an operator's drop of its contact at the same post. A later
report is retried. An attempt that ended `unknown` can still have been saved, and the drop's own result says that it
must be repeated.

**Test.** `FeedSubmitterTest.reportIsRetriedOnlyIfItFollowsTheDropOfItsLocalContact`.

**Cost.** None.
