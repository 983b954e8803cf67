# A short signal after a clock step raises no alert (open)

**Found by** a review of the limits that docs/guarantees.md stated.

**How it shows.** An aircraft squawks 7700 from 100 s to 200 s by its receiver's clock. That clock steps back, and a new 7700 states 150 s. It raises its alert only after 5 s, and none if it stops earlier.

**Cause.** A delayed message of the ended signal from a slower receiver has the same bytes, and must not raise the alert again. `DistressSignals` tells the two apart only once the messages have been late for 5 s.

| Option | Result |
| --- | --- |
| Raising an uncertain alert at once | Rejected by reasoning. With several receivers, the end of most signals would raise one, and `DistressSignalsTest` requires that it does not. |
| Raising it once 5 s have passed without a message on the old clock | Not tried. A decoder has no timer. |

**Test.** `DistressSignalsTest.shortSignalAfterAClockStepIsRaised` is expected to fail.
