# A console dated its actions too early after the computer's sleep

**Found by** an independent test of the clients.

**How it showed.** While no post answered after a sleep of 10 minutes, a voice report was saved as 10 minutes old, and a
drop lost to an earlier report.

**Cause.** Decisions were dated on the monotonic clock, which stops during a sleep. The wall clock cannot replace it,
because it can also have been set forward.

**Fix.** Such an action waits for the next status, which shows how long the sleep was, and is then dated accordingly.

**Test.** `console/test/unit/decision-times.test.ts` and `console/test/browser/display.test.ts`. Both emulate the sleep.

**Cost.** The action is sent up to 5 s later. If the page is reloaded before that status, it keeps its early time.
