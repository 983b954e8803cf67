# `drop-source` freed no capacity for up to 30 days

**Found by** the independent test of the operator's tools.

**How it showed.** After a flood with a `valid_s` of 30 days was dropped, the repaired sensor could still create no
track.

**Cause.** A tombstone lasts for its track's validity, so that no late report revives it, and it counts toward the
limits.

**Fix.** The tombstones of `drop-source` last for two expiry times. Not counting them was rejected, because they occupy
the heap of every post.

**Test.** `RequestOrderTest.tombstoneOfADroppedSourceDoesNotLastForItsValidity`.

**Cost.** A flood's track could return after that time, which needed
[a further fix](bug-resent-report-reverses-drop-source.md).
