# `feed` held undated reports back and dated them as new (N37)

**Found by** the independent test of the connectors.

**How it showed.** The replay of a boat's log ended with its first position, 2.6 km back. A sentence on a quiet pipe
appeared 40 s late, with an age of zero.

**Cause.** `InputSink` submitted undated reports only at a later undated one or at the end, and dated them then.

Two other places waited for a next message too: the detection of the format, for 4,096 bytes, and `ReplayScheduler`, for
the end of a time unit.

**Fix.** `UndatedReports` dates a report at its reading. In a recording that has times, it takes the time of the next
dated report instead, or of the last one. A timer submits what a pipe has delivered, and the format is detected from as
few bytes as decide it.

**Test.** `FeedRunTest.undatedLineOfADatedLogKeepsItsOrder` and `lineOfAnOpenPipeIsSubmitted`.

**Cost.** A file without any time is submitted at its end, where it was submitted every second.
