# One source filled the picture by lengthening its tracks

**Found by** the independent test of the fix for the heap limit.

**How it showed.** A source raised a 1 KiB alert on each of its 40,000 tracks, after which every other source's new
track was refused.

**Cause.** Longer texts were checked only against the whole picture's limit.

**Fix.** They are also checked against the share of the track's source.

**Test.** `TrackQuotaTest.textsCannotGrowBeyondTheSourcesShare`.

**Cost.** None.
