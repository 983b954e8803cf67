# `b-a-o-can` did not end another sender's warning after an own alert (CN11, OU1, OU15)

**Found by** an independent test of the clients and connectors.

**How it showed.** Once a connection had raised any alert of a uid, its cancellations ended only its own alerts.

**Cause.** The decoder never forgot the kinds that a sender had raised.

**Fix.** A sender's first cancellation after its alert concerns its own alerts, and so do its repetitions. One ends the shown warning only if that was stated since the sender's previous cancellation.

**What failed.** The first fix forgot the kinds once the picture showed only other senders' alerts. An independent test of that fix (OU1) found that this is the state after the first of
two copies, so the second ended another source's breach. The second fix took only an equal stated time for a repetition (OU15).

**Test.** `CotCancellationTest`.

**Cost.** None.
