# The alert of a device whose clock was 1 to 30 days slow was lost

**Found by** a lead of the independent test of the connectors, and reproduced on real posts.

**How it showed.** An emergency that was dated two days ago never appeared.

**Cause.** A feed corrected only a time over 30 days old, but the owner refuses an alert that is older than its
validity, which is usually a day.

**Fix.** A live feed dates an alert by its receipt if less than two hours of its validity remain. Its cancellation gets
the same correction from the track's [stored corrections](bug-wrong-clock-copy.md). Any other delayed delete keeps its
time.

**Test.** `DeviceTimesTest.alertOfASlowClockIsCorrectedAndSoIsItsCancellation`, `AlertCopiesTest`.

**Cost.** An alert that is really 22 hours late is raised as new, unless it repeats the latest alert of a track or
tombstone that still exists. It is identical to the alert of a slow clock, and a lost emergency is the worse error.
