# MG4: after a drop, a value was shown without its marking

**Found by** an independent test of the fixes to merges and markings.

**How it showed.** A source stated a label under SECRET, and later reported as UNCLASSIFIED. The drop's line in the history, and the track that a late alert revived, had the label with only UNCLASSIFIED.

**Cause.** The view keeps the last values while nothing has been stated since a drop, but the markings from before a drop never counted.

**Fix.** The view and the markings share that rule (`TrackFacts.countsClaim`). The same mistake concerned a position from before the drop, which an alert without a fix shows again. It keeps its source's marking too.

**Test.** `DroppedMarkingsTest`.

**Cost.** The outputs of a track that was once dropped look up its position's source.
