# A vessel froze on its return trip (N31)

**Found by** the independent test of the connectors.

**How it showed.** A ferry that came back along its own path stayed at the far berth, 211 m away and not stale.

**Cause.** `UndatedObservations` took any earlier position for a copy, whatever its course, speed and age.
`RepeatDetector` had no time limit either.

**Fix.** A copy must also have the same speed and course, and be at most 10 minutes old. The guess ends when a report
lies ahead on the course, when three reports of a source lead away from the track, or when the position is 3 minutes
old. A delayed feed approaches the position, so it stays superseded. `RepeatDetector` accepts a message again after 10
minutes.

**Options.** The course alone is not enough: the second outbound trip repeats the first, and some sources state none.
The AIS second would not help the other protocols.

**What remains.** Values alone cannot decide every case. A shuttle can lose two reports of a trip, and a copy that
arrives after these limits is saved.

**Test.** `UndatedReportsTest`, `AisDecoderTest`. Three tests that demanded a copy without a time limit now test the
limit.

**Cost.** A copy that is later than the limits can move a silent track back, or refresh it.
