# A cut path was never bypassed after the third post became a radio

**Found by** the second independent test of the core.

**How it showed.** With three posts that the roster calls fast, and one of them on a radio link, a cut between the other
two froze a picture for as long as it lasted.

**Cause.** `LinkLayer.selectIntermediate` excluded slow peers if the roster named a fast one, even if that was the slow
peer itself.

**Fix.** A post that is known to be slow does not count as a fast member.

**Test.** `SmallClusterTest.cutPathIsBypassedThroughAPostThatBecameARadio`.

**Cost.** None.
