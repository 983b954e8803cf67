# A TAK client never got the drops that it missed (N35)

**Found by** the independent test of the connectors.

**How it showed.** A marker was dropped and an alert cancelled while a viewer's post restarted. The viewer kept both.

**Cause.** The first picture held only live tracks, and CoT has no message that ends a picture. The fan-out kept a
tombstone for 60 s, and a restarted post gave it none.

**Fix.** The fan-out gets the replica's tombstones, and keeps each until its track would have expired, or for an alert
until the tombstone is collected. A TAK client gets their deletes and cancellations in its first picture, or when the
post learns of them. A live track whose alert has ended is sent with a cancellation.

**What remains.** [A track that left the filter](bug-tak-filter-ghost.md) during the interruption gets no delete.

**Test.** `MissedDropsTest`, `RestartTest.restartedPostReportsTheDropsOfItsOutage`.

**Cost.** A longer first picture, and fan-out slots for these tombstones.
