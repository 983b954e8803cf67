# A cached call sign replaces a name that came with the first position (open)

**Found by** an independent test of recent fixes.

**How it showed.** After a drop, a receiver sent a new call sign and then positions to another post. When it returned,
the first post's cached call sign replaced the new one.

**Cause.** The name is refused while its track does not exist, so only a report saves it.
`RequestOrder.isCachedLabelReplaced` protects only a label that a name has set.

**Fix.** None has been tried.

**Test.** `RequestOrderTest.cachedLabelReplacesNoNameFromTheFirstPosition`, which is expected to fail.

**Cost.** None.
