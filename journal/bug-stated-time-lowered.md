# A stated decision time was lowered (N7)

**Found by** the independent tests of the clients and of recorded histories.

**How it showed.** A decision with a correct `Trackpicture-Decided-At` reached a paused post, and lost to an earlier
one.

**Cause.** `DecisionClock` limited the stated time to the earliest possible arrival, which is the start of the pause.

**Fix.** The limit is the time at which the post reads the request. A time more than 2 s beyond that comes from a wrong
clock, and the request is dated as if it stated none.

**Test.** `ArrivalTimeApiTest.statedTimeWithinAPauseIsKeptAndAPlainRequestHasThePauseAsItsUncertainty`.

**Cost.** None.
