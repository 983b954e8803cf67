# A late name replaced later labels (N4)

**Found by** the independent tests of the clients and of the core.

**How it showed.** A name that had waited at a paused or isolated post replaced later saved names and reported labels.

**Cause.** A name had neither a time nor an operation id.

**Fix.** An HTTP name is dated like a decision and honours its key. The Java client states its time, and a live feed uses a CoT event's time or else the receipt. The time of each reported label is not stored, because that would change the attributes with every report.
Instead the track stores whether a report has stated the label since the last name; if so, the label counts as being as
new as the latest report.

**Test.** `RequestOrderTest.lateNameReplacesNeitherALaterNameNorALaterReportsLabel`;
`SensorFeedIT.delayedCotNameDoesNotReplaceALaterLabel`.

**Cost.** A name without a stated time is answered after at least 0.1 s. An unchanged HTTP name makes a version. A name
that is over 5 s late can be superseded by a report that omitted the label, if an earlier report stated it.
