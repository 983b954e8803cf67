# An import stayed at an earlier position than its origin

**Found by** `lab simulate --federation --seed 700083` at `e5f7b870`.

**How it showed.** A track left the filter and returned during a takeover at the importer, and then moved once more. The import stayed at the position before that move.

**Cause.** A move is an ordinary report. The stored facts show that it reached the owner while the retraction was in force, ahead of the statement that ended it, so the tombstone
kept its position. The audit looked for a later position in the picture, and for a missed one only in a tombstone.

**Fix.** The audit also restates a live import whose position from that federate is earlier than the stream's. That covers a move that a forced recovery of the importer has lost, too.

**Test.** `FederatedImportTest.moveThatHasOvertakenTheEndOfARetractionIsRepeated`.

**Cost.** If the owner keeps a much more accurate earlier position, the audit restates the track every few seconds until it moves again.
