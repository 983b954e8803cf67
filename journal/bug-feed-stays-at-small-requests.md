# `feed` stayed at 16 reports per request on a geostationary link

**Found by** the independent test of the fixes to `feed`.

**How it showed.** At 400 reports/s, tracks were 32 s old after 40 s.

**Cause.** The first `BatchLimit` grew only while calls took within a second of the fastest. A call for another post's
shards takes one more round trip than one for the post's own.

**Fix.** The limit follows only each call's own duration.

**Test.** `BatchLimitTest`, which starts with one fast call.

**Cost.** None.
