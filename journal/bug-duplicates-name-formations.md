# UI16: the list of duplicates named formations

An independent test of the 0.4.0 console in Chromium found it. With each unit as its own source, the list had two aircraft with different call
signs and squawks, every pair of a convoy, and two vehicles 399 m apart with an accuracy of 5 m. It lacked twins that were
hostile and suspect, and its rows had only ids.

The detector allows any two sources a bias of 300 m until it has learned theirs, and it never learns that of a source with one
track. It compared affiliations for equality.

It now lists no pair whose call signs and squawks both differ. It lists two surface tracks with accuracies of 10 m or better
only within their errors, or within a learned bias. Hostile and suspect can be one object, but never merge automatically. Rows give labels and types.

A smaller assumed bias for accurate sources was rejected: it would also remove rivals, and so permit more automatic merges.
A convoy that states no accuracy still looks like several radars' tracks of one vehicle.

The tests are in `DuplicateDetectorTest` and `console/test/browser/merges.test.ts`. Two accurate surface radars with a large
bias get suggestions only once five pairs have shown that bias.
