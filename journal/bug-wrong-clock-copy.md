# A copy of an event with a wrong clock reverses a later event (partly open)

**Found by** the independent test of the fixes for request order.

**How it showed.** A device's clock led by 60 s. A copy of its old cancellation erased its new emergency.

**Cause.** [Dating such events by their receipt](bug-alert-from-wrong-clock.md) made each copy a later request.

**Fix.** Each feed remembers its corrections, and gives a copy the time of its original.

**What remains.** A copy that first reaches another feed or post, or a restarted one, still gets a later time. The track
would have to store the device's own time, which was not built. The correction stays, because without it every emergency
of such a device is lost.

**Test.** `DeviceTimesTest`. Its test of another feed is expected to fail.

**Cost.** Up to 16 times for each of 4,096 tracks per feed.
