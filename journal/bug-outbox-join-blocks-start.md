# Two outbox entries blocked the outbox and the start (CL1, RV1)

**Found by** an independent test of the clients and connectors, and a review of the code.

**How it showed.** A voice report with a friendly CoT type was corrected to hostile. No entry was submitted any more, and the post
exited at every start.

**Cause.** The join of the two entries' JSON was invalid, and was parsed only after it was stored.

**Fix.** The outbox [keeps each entry](accepted-requests.md). A line of 0.4.0 has the later entry's keys first, so a contradictory
one is split into two entries again. An entry that cannot be parsed is listed as refused. The file still has one valid summary
per track, which 0.4.0 reads.

**Test.** `OutboxApiTest.correctionThatContradicts...`, `contradictoryLineOfTheLastRelease...` and `storedEntryThatCannotBeParsed...`.

**Cost.** After a return to 0.4.0, a track with several waiting entries submits only their summary.
