# A copy of an event with a wrong clock reversed a later event

**Found by** the independent test of the fixes for request order.

**How it showed.** A device's clock led by 60 s. A copy of its old cancellation erased its new emergency, and a copy of
its alert reversed the cancellation.

**Cause.** [Dating such events by their receipt](bug-alert-from-wrong-clock.md) made each copy a later request. The
first fix let each feed remember its corrections, which did not cover another feed or post, or a restart.

**Fix.** A request carries the time that its device stated, and the track stores its latest corrections. The owner gives
a copy the time of its original, also once the stated time is no longer in the future. It orders the other events of
that clock by their stated times. The feed and the owner share `ClockCorrections`.

**Options.** Ordering by stated time alone would lose every alert of a device whose clock was set back. An alert
therefore counts as earlier only if that implies a delay of at most 10 minutes. An event with a constant time is
identical to its copy, and counts as new.

**Test.** `AlertCopiesTest`. It replaces a test that expected two independent feeds to compute the same time from
different receipts. On three real posts with clock errors of 60 s and -400 days, both copies took effect before the fix,
and neither after it.

**Cost.** Up to 16 pairs of times, about 210 bytes, on a track whose device has a wrong clock.
