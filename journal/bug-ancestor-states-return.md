# NO4, NO5, NO6: an absent post's old states undid later updates

**Found by** an independent test of the operator's tools.

**How it showed.** A post was off while the others started a new generation, and then returned.

- NO4: after an upgrade from 0.1.0 to 0.3.0, it reverted a name or an operator's `friend`, and revived a dropped emergency.
- NO5: after a restore, it revived the tracks and emergencies of `drop-source`.
- NO6: after a restore, it revived a cancelled emergency, whose cancellation 32 other alerts had evicted.

**Cause.** The post submitted states that the generation already continued. Their tombstones or cancellations were gone, or the conversion
had given each version facts of its own. A restore also lost the table of collected ids, if the new owner had been no member.

**Fix.** A post [compares its states with the index in the grant](recovery-queue.md), and joins only later ones. After the upgrade, which
records none, the version numbers decide. A restore takes the members' collected ids. A starting post withholds a shard until the owner has
answered for a track whose tombstone can have been collected.

**Tests.** `ReturningPostTest.alertOfADroppedSourceDoesNotReturnAfterItsTombstone` covers a power loss, a restore and a forced recovery, with an absent
member and an absent follower. `GenerationTest.convertedAncestorIsNotRestored` covers NO4.

**Cost.** A restore sends up to about 2 MB of tables per shard and member, except over a radio.
