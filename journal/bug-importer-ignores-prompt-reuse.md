# An importer ignored the reuse of a regularly reported id

**Found by** an independent test of the outbox and federation (T8).

**How it showed.** Alpha reported a track each second, and bravo marked it hostile. Alpha's client stated `new_track` 5.5 km away. Bravo showed the new
object as hostile.

**Cause.** Bravo's owner took an import's reuse only after a gap of 10 s or at an unreachable position. That guarded against a gateway that repeats the
declaration because its picture lags.

**Fix.** The owner also takes it if its track's position precedes the start of the object, which the statement's drop gives. A repetition finds a position
of the new object.

**What was rejected.** Without any guard, a lagging gateway would end the new object's amendments.

**Test.** `FederatedReuseTest.reuseOfARegularlyReportedIdEndsTheAmendmentOnce`.

**Limit.** The rule compares observation times, so it misses a reuse within the time unit of the importer's last position.
