# A resent report revived a track that `drop-source` had removed

**Found by** the independent test of [the early collection of its tombstones](bug-drop-source-frees-no-capacity.md).

**How it showed.** A report with a long validity was sent again two expiry times after `drop-source`, and its track
returned.

**Cause.** Only the tombstone recorded the drop.

**Fix.** Each shard's log keeps the time of a source's latest drop among its operations, for the longest validity. Once
the tombstones can be collected, an earlier report of that source creates no track and is refused as `too_old`. A
restored state becomes a tombstone, because its post would submit it for ever after a refusal.

**Test.** `LastingRemovalsTest.dropOfASourceOutlastsItsTombstonesAndLaterDecisions`.

**Cost.** One operation per source and shard. Such an old report is refused even if its id was never saved.
