# A fast replay lost a cancellation that was out of order

**Found by** an independent test of the fixes.

**How it showed.** With `--speed 10`, a cancellation that followed a position of 2 s later was `superseded`, and its
emergency stayed.

**Cause.** A late delete keeps its recorded age, which at that speed dated it before the alert.

**Fix.** It is dated after every alert that it follows in the recording.

**Test.** `ReplaySchedulerTest.lateCancellationStaysAfterItsAlertAtAnySpeed`.

**Cost.** None.
