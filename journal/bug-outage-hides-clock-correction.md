# After an outage, a console's repeated action kept the time of a fast clock

**Found by** an independent test of the clients, which saw it once.

**How it showed.** A console acted at a post whose clock was 20 s fast, and then reached no post for longer than that. Its
repetition replaced another operator's later amendment.

**Cause.** [The earlier fix](bug-console-keeps-fast-time.md) reset the clock only if a status went back in time. After the
outage the status was later than the last one, and counted as delayed. A repetition could also overtake the first status.

**Fix.** A connected post's status that is dated over 2 s before its own request also resets the clock. A repetition waits
for a status that has arrived since the previous attempt began.

**Test.** `console/test/unit/decision-times.test.ts`.

**Cost.** While a post answers no status request, the console sends it at most one further attempt of each action.
