# A clock that stepped back suppressed a new distress signal

**Found by** a review of the first fixes of 0.5.0, by reading. The test reproduced it.

**How it showed.** After 7700, 1200 and a step back of under 10 minutes, a new 7700 raised nothing until the clock had caught up.

**Cause.** `DistressSignals` took every message that preceded the end of a signal for a delayed one.

**Fix.** It does so only if the ended signal can have sent the message: the same kind, and a time within that signal. Even then, it
raises the alert once the track's messages have been late for 5 s without a current one. The alert keeps its stated time, so the
owner shows it as `order_uncertain`, and the next denial ends it.

**What cannot be decided.** After 7700 at 100 s and 1200 at 200 s, one 7700 that states 150 s is a second receiver's copy, or a new
signal after a step of 50 s. It raises nothing, and the guarantees say so. Raising it as uncertain was rejected by reasoning: a receiver
that lags by 10 s would then raise and end the ended emergency with each of its messages.

**Test.** `DistressSignalsTest.signalAfterAClockStepIsRaisedUnlessItFitsTheEndedOne`, `FeedRestartTest.emergencyAfterAClockStepIsShownAsUncertain`.

**Cost.** If only a lagging receiver still hears the aircraft, its ended signal is shown as uncertain until that receiver sends the end.
