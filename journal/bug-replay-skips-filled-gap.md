# A replay skipped a gap that another file fills

**Found by** an independent test of the clients and connectors.

**How it showed.** A sparse and a dense file of one vessel showed its position of 40 minutes later first, and then
jumped 9.6 km back.

**Cause.** `ReplayClock` judged a gap by the records read so far, although another file of the recording had not reached
it.

**Fix.** A file holds the record after a gap until its next one. If that is beyond the gap too, or the file ends, it
waits for the other files. Waiting at once would let one wrong date stop a log until the others end.

**Test.** `FeedRunTest.gapInOneFileIsNotSkippedWhileAnotherFileFillsIt`.

**Cost.** Two consecutive lines with a future date stop one log of several until the others end.
