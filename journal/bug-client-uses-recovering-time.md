# The Java client dated a decision by a recovering post's time

**Found by** an independent test of the clients.

**How it showed.** A cut-off post with a slow clock refused a drop as `recovering`. The repeated call went to a healthy
post, and was superseded by an earlier report.

**Cause.** `DecisionClock` kept any status's time for 10 s.

**Fix.** A recovering post's time dates only the call that read it.

**Test.** `TrackPictureClientTest.recoveringPostDatesNoDecisionAtAnotherPost`.

**Cost.** None.
