# A feed's stored emergency was raised after its saved cancellation (OT5)

**Found by** an independent test of the operator's tools.

**How it showed.** A cut-off post accepted a CoT emergency and was stopped. The device cancelled it at another post. When the first post started three expiry times later,
the emergency was shown, without `order_uncertain`.

**Cause.** A waiting alert lasts for a day, but the tombstone of a cancellation that has met no alert lasts for about one expiry time. The collected id kept one time,
which does not say whether the track had a cancellation or only expired, so a feed's alert was exempt from it.

**Fix.** The collection also stores each cancellation in the table of collected ids, by id and kind, or by id and source (`CollectedEndings`). An alert that was received before it
gets that cancellation again, also if the id has been reported since, and the usual order of alerts decides.

**What was rejected.** Keeping such tombstones for a day would let a feed that forwards deletes for unknown ids fill the picture.

**Test.** `CollectedEndingsTest`.

**Cost.** Two of a shard's 65,536 entries for each collected cancellation or stale mark that can end an alert. Release 0.4.0 stores and ignores them.
