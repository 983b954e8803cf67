# A cached call sign replaced a name that came with the first position

**Found by** an independent test of recent fixes.

**How it showed.** After a drop, a receiver sent a new call sign and then positions to another post. When it returned,
the first post's cached call sign replaced the new one. A cached call sign also revived a dropped track that had been
renamed since.

**Cause.** The name is refused while its track does not exist, so only a report saves it. A cached label had no time, so
the owner protected only a live track's label that a name had set.

**Fix.** A cached label carries the time of its name, and the track stores that time when the label is saved. An earlier
cached label is ignored, and if it revives the track, the track keeps its latest name.

**Wrong guess.** The exact time superseded a further name of the same second, which `IndependentDecoderIT` showed. The
stored time is now 1 ms earlier.

**Options.** If a cached label only filled an empty one, an obsolete label that revived a track would stay until the next
name, which for AIS takes 6 minutes.

**Test.** `cachedLabelReplacesNoNameFromTheFirstPosition`, `laterCachedLabelReplacesAnEarlierOneIfItsNameWasRefused` and
`cachedLabelRevivesATrackUnderItsLatestName` in `RequestOrderTest`.

**Cost.** A live feed's report with a cached label is 6 bytes longer on its way to the owner.
