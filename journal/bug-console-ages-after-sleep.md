# Ages were too low after the computer had slept (K19)

**Found by** an earlier check of the promises.

**How it showed.** Until a post answered, stale tracks looked fresh.

**Cause.** The browser's monotonic clock can stop during a sleep.

**Fix.** Ages include what the wall clock has gained on it since the last status. Decision times do not.

**Test.** `console/test/browser/display.test.ts`, which advances the wall clock. A real sleep was not tried.

**Cost.** If the clock is set forward, ages are too high until the next status.
