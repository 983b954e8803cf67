# A federate's amendment of a former object passed to a later primary

**Found by** an independent test of the outbox and federation (T9).

**How it showed.** Bravo marked an import as hostile. During an outage, alpha reused that id and merged the new object into another track, which was then
hostile in both clusters.

**Cause.** There were two. The link of an active merge covered all earlier times, so the importer passed its amendment on. With exports in both
directions, alpha also held that amendment. The reuse had cleared it, but the view fell back to the latest of all federates' decisions, without the
clearing of the alias.

**Fix.** The link starts with the alias's present object. From cluster version 8, the view takes only a clearing from that fallback, and never a value.

**Test.** `FederatedReuseTest.amendmentOfAFormerObjectReachesNoLaterPrimary`.

**Cost.** None.
