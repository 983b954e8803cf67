# A superseded report with a long validity outlasted its track's tombstone

**Found by** an independent test of the core.

**How it showed.** A report with a validity of a day was `superseded`, and the track was dropped. Two expiry times later,
its repetition created the track at the older position.

**Cause.** A report is accepted for its validity, but a tombstone lasted only for the validities of saved versions.

**Fix.** The owner remembers the expiry of such a report, and gives it to the track's tombstone.

**What remains.** A report that first arrives after the drop, or that only an earlier owner received, is not covered. A
superseded report makes no version that could store its expiry. To cover a report that has not arrived, every tombstone
would have to last 30 days, and tombstones count against the picture's capacity.

**Test.** `RequestOrderTest.tombstoneOutlastsTheValidityOfASupersededReport`. Its
`reportThatArrivesAfterTheTombstonesCollectionStaysDropped` is expected to fail.

**Cost.** Such a tombstone lasts as long as if the report had arrived in order.

**Closed in 0.4.0** by [track facts](track-facts.md); the text above describes 0.3.0. A collected tombstone leaves the hash of its id and its last time, and no earlier report can create the track. `RequestOrderTest.reportThatArrivesAfterTheTombstonesCollectionStaysDropped` passes.
