# BF2: the end of a merge loses a federate's amendment

Found by an independent test of the fixes to merges.

**How it showed.** A federate's operator marked a merged track as hostile. After a separation or a reuse, the id that continued the object was unknown.

**Cause.** Only local amendments were copied and inherited.

**Fix.** A part of the track that would lose a federate's shown value inherits it as its own amendment. A copy in the federate's scope was rejected, because that
federate's next statement for the id replaces the scope.

**Test.** `MergedIdsTest.aliasKeepsAFederatesAmendmentOfTheMergedTrack`.

**Cost.** Only a local operator can change the inherited value.
