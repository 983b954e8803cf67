# `MergesConverge` misses a label that has lapsed (a false alarm)

**Found by** simulator seed 198, on an unfinished change of timing.

**How it showed.** A track of three ids lacked one id's label until the invariant's timeout. The first guess, that an ended merge of that id hid its claims, was wrong.

**Cause.** That seed has an expiry time of 6.5 s, so a claim lapses once its source is 2.2 s behind another. The workload reports each id at random, every 0.9 s on average. The missing
label changed from one check to the next, and all six were never shown at every post at once.

**Fix.** The invariant expects no label of a source that has lapsed, provided that the track has a report of it from after the faults. It now also fails if such a label is shown.
