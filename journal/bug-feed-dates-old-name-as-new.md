# `feed` dated an old name as new

**Found by** an independent test of the clients and connectors.

**How it showed.** A CoT event without a fix in a day-old log replaced the track's current label.

**Cause.** `feed` discarded the event's time, and the client dated the name when it was sent. Names in AIS and SBS logs
had the same mistake.

**Fix.** A name is sent with its event's time. An AIS or SBS name takes the time of the log's last dated report, or in a
file of its first.

**Wrong guesses.** The first fix dated every AIS or SBS name by the last report, so another vessel's delayed position
made a current name `too_old`. Such a name now has its own line's time, or that of the newest report. That fix also made
a replay wait for a name's time, so one fast clock stopped it. A name now never waits.

**Test.** `FeedRunTest.nameKeepsTheTimeOfItsLog`.

**Cost.** None.
