# R2, TR4, TR25: a removal without a kind ends other sources' alerts

Found by an independent test of the track rules and the project's own records (R2).

**How it showed.** A stale mark by a source that had raised nothing ended every emergency (R2). So did `cancel: any` under another id of the track
(TR4), or after 33 repetitions by a third source had evicted the sender's alert (TR25).

**Cause.** Such a removal covered the kinds that its source had raised, and all kinds if it found none.

**Fix.** It ends only alerts that share a source's name with it, and a radar's end of track ends none (`Event.Reach`). Eviction takes repetitions
first, and each source's newest event last. An API client's repetition replaces its event, so it logs no hidden facts, which is this part of LM2.

**What failed.** Replacing a feed's repetitions too was rejected: only the stored receipt tells a late copy from a new alert of a clock that has
stepped back. They stay up to the limit of 32.

**Test.** `AlertEndingsTest`, `TrackModelTest`.

**Cost.** A version carries the newest alert of each source, not only of each kind. A device's cancellation through another feed must name its kind.
The script of TR25 expects one sensor's `cancel: any` to end another sensor's breach, which the rule forbids.
