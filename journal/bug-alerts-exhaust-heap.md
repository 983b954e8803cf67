# N21: valid alerts exhausted the heap below the track limit

**Found by.** A code review.

**Symptom.** With a 256 MiB heap, posts exited with status 3 at about 70,000 alerts of 1 KiB, and again at every
restart.

**Cause.** The limit counted tracks at 2 KiB each, whatever their texts. A start read every file whole and copied its
records twice.

**Fix.** `TrackWeight` counts a track with long texts as several, in the picture's limit and in its source's share. In a
full picture an existing track's weight cannot grow, except by an operator's decision. A start validates the files frame
by frame, and `StoredRecords` reads them again with one frame in memory. No limit applies while stored data is read, so
data that is too large opens with a larger heap.

**Test.** `TrackQuotaTest.alertsCountByTheirTexts`, `TrackQuotaTest.textsOfExistingTrackCannotGrowInFullPicture` and
`FrameFormatTest.recordsAreReadOnDemand`.

**Cost.** A heap holds a fifth as many of the largest alerts as of ordinary tracks. A start reads its files up to four
times; the delay was not measured.
