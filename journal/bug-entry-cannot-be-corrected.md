# A manual entry could not be corrected with the same `observed_at`

**Found by** the independent check of recorded requests.

**How it showed.** An operator entered a voice report with its time, and then again with the right affiliation or
position. The second entry was `superseded`, even after a drop of the first.

**Cause.** A stated observation time had to be later than the track's.

**Fix.** An entry with the same time and other values is ordered by its decision. An identical one stays `superseded`,
so a repetition without a key still reverses no drop.

**Test.** `TimeUnitOrderTest.laterEntryCorrectsOneWithTheSameObservationTime`.

**Cost.** A repetition of the first entry after its correction needs its idempotency key or its decision time to be
recognized.
