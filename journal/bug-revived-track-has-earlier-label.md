# A revived track has the previous object's label (open)

**Found by** the model of the track rules, in history 10390 (`TrackModelTest -Dmodel.first=103`). It was not shown on real processes.

**How it shows.** An id is reused, and a report from before the reuse is repeated. The track is dropped, and an alert alone revives it.
It then has the label of the previous object.

**Cause.** The owner still joins the repeated report's claims.

**Fix left to try.** `Admission.isDiscarded` could discard local reports without an alert up to `IdReuse.getEndedAtMillis`.

**Test.** `TrackModelTest.repeatedReportOfAnEarlierObjectRestoresNoLabel` is expected to fail. It depends on its seed.
