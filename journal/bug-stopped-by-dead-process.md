# N24: a dead or earlier process stopped a healthy post

**Found by.** A code review, and an independent test of outages.

**Symptom.** A healthy post exited with status 4, which systemd does not restart: once after an earlier run with a fast
clock had reached only one peer, and once when the machine that it had replaced regained its link. SIGHUP ended a post
with status 0.

**Cause.** Any higher incarnation number counted as a later process. A number was announced before it was stored, and a
process that was not yet active took a higher number however long ago it had started.

**Fix.** `IncarnationNotice` says for how long its sender has heard the higher incarnation, if it still does.
`DuplicateProcessDetector` ends a process only if that contact began after the process started. Otherwise the superseded
incarnation halts as before, and `PostMain` starts a new one in the same process. A process older than 5 s waits 3 s for
such notices before it takes a higher number. The number is stored at the start. The launcher ignores SIGHUP.

**Rejected.** Comparing announced uptimes: a message can wait in a queue for minutes, so an ordinary restart could look
like the earlier process. A new exit status for systemd to restart: the restarted process would be the later one, and
would stop a true replacement.

**Second find.** An independent test of this fix showed that a replacement which had died 20 s earlier still stopped the
returning process, whose own first packets counted as the replacement's. Only datagrams of that incarnation's session
count now.

**Limit.** An unreachable process cannot be told from a dead one. If the replacement is cut off while the earlier
process rejoins, the earlier one takes over and the replacement exits on its return.

**Test.** `DuplicateProcessTest` and `PostProcessIT.postIgnoresSighup`.

**Cost.** One field in protocol 6, and one record per start. A start with a slow clock can take 3 s longer.

## R30: fixed in 0.5.0

When the replacement returns, both processes run, so their ages can be compared. A process that takes a new number announces how long it had run by then.
That is a constant, so a queue cannot falsify it. The peer adds it to the age of its contact. The replacement then takes a higher number, and the earlier process stops.
The announced time is 10 s too low, because two processes of nearly one age would otherwise supersede each other for ever.

The test is `DuplicateProcessTest.replacementThatWasCutOffStopsTheEarlierProcessOnItsReturn`. The cost is one field of an announcement, which 0.4.0 ignores.
