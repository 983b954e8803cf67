# A decision that waited at its post during a separation missed the alias (REC1)

**Found by** an independent check of a record against the promises.

**How it showed.** A post was cut off for 2.5 s and held an amendment, a cancellation or a drop of a merged track. Another post separated
the alias meanwhile. The decision was `saved`, and the alias never got it.

**Cause.** [The copy to former aliases](bug-late-decision-misses-alias.md) was made only for a decision that was over 1 s old when its post got
it. The post can hold it for 4.5 s after that, and a separation 200 ms after a decision can overtake it on an ordinary link.

**Fix.** The exception for young decisions is deleted. Measuring the age at the result was rejected, because it leaves the 200 ms case.

**Test.** The cases of 200 ms in `MergedIdsOrderTest.amendmentOfTheMergedTrackThatArrivesAfterTheSeparationReachesBoth`. The one that names the
alias fails without the fix.

**Cost.** Every amendment, cancellation and drop of a merged track is now answered only once its post shows it. At a post that lags by more
than the deadline it is `unknown`, and a repetition is answered once the picture has that version. Other tracks are not affected.
