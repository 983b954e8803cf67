# A convoy without accuracies and names was listed as duplicates

**Found by** the fix of [the list's formations](bug-duplicates-name-formations.md).

**How it showed.** Four vehicles that are 60 m apart, each its own source, were suggested as duplicates, and `auto_merge` could have merged such pairs.

**Cause.** The detector allows two sources a bias of 300 m until it has learned theirs, and it never learns that of a source with one track.

**Fix.** A source that has a single surface track and states no accuracy is probably a satellite receiver. Three such tracks that keep more than about 30 m apart are rivals of each other, and are not listed.
Two devices that coincide still are, even within a convoy.

**Two vehicles.** They send the same reports as two biased radars that each see nothing but one vehicle. Such a pair stays in the list, which only asks an operator, and never merges automatically.

| Option | Result |
| --- | --- |
| Omitting sources with a single track | Rejected by reasoning. It hides the commonest duplicate, a vehicle's radio and its tablet. |
| Taking a track's measured noise for its accuracy | Failed. The first scans have too few positions, and `DuplicatesApiTest` lost its pair of two sensors. |

**Test.** `DuplicateDetectorTest.convoyWithoutAccuraciesAndNamesIsNotSuggested`. `twoSourcesWithOneVehicleEachAreLeftToAnOperator` runs both histories of a pair.

**Cost.** Three biased sensors that state no accuracy, and have one surface track each, are not listed.
