# A convoy without accuracies and names is listed as duplicates (open)

**Found by** the fix of [the list's formations](bug-duplicates-name-formations.md).

**How it shows.** Four vehicles that are 60 m apart, each its own source, are suggested as duplicates.

**Cause.** The detector allows two sources a bias of 300 m until it has learned theirs. These reports equal those of four biased radars
that each see one vehicle.

**Rejected, by reasoning.** Omitting sources with a single track would hide the commonest duplicate, a vehicle's radio and its tablet.

**Test.** `DuplicateDetectorTest.convoyWithoutAccuraciesAndNamesIsNotSuggested` is expected to fail.
