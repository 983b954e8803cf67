# A report up to 99 ms before a removal reversed it

**Found by** the independent check of recorded requests.

**How it showed.** A drop, a stale mark and a cancellation were each reversed by a report that was observed 80 ms
earlier, in the same time unit.

**Cause.** Reports were compared with removals in time units. So were an alert with the previous alert, and a withdrawal
with its source's latest report, which lost a later alert or position.

**Fix.** Every report carries its millisecond, and these comparisons use it, also for local contacts.

**What remains.** A position is stored in time units, so after a takeover or a restoration, a withdrawal in the
position's own unit counts as the later one.

**Test.** `TimeUnitOrderTest`.

**Cost.** One byte per forwarded report that states no identity.
