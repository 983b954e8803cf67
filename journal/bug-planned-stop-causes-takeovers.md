# Radios take over from the last fast post after a planned stop of the others

**Found by** an independent check of recorded histories.

**How it showed.** Two of three fast posts handed their shards to the third and exited. Seconds later, the radios took
those shards over.

**Cause.** The third post compared its paths to the two others, found both silent, and announced itself as impaired.

**Fix.** A silent post that has announced a drain is no reference for that comparison.

**Test.** `RadioPartitionTest.lastFastPostKeepsItsShardsAfterAPlannedStopOfTheOthers`.

**Cost.** None. If the two crash instead, the third cannot tell that from a fault of its own link, and the takeovers
remain.
