# A delete was dated before its device's own position

**Found by** reading the code of the corrected times.

**How it showed.** A device whose clock was 4.8 s fast sent a position and, 0.1 s later, a delete. The position was
saved and the delete `superseded`.

**Cause.** A feed corrects a delete from a lead of 4.5 s on, and the owner accepts positions up to 5 s. The owner
compared the corrected time exactly with the uncorrected one.

**Fix.** It compares a delete with its own source's reports by the stated time, if the correction is at most 5 s.

**Test.** `RequestOrderTest.correctedDeleteIsOrderedAgainstItsOwnPositionByItsStatedTime`.

**Cost.** None.
