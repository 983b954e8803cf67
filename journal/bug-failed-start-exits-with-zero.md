# A failed start exited with status 0 (RV9)

Found by a code review.

**How it showed.** With `null` in `NAME.revocations`, the post logged "stopped" and exited with 0, so systemd did not restart it.

**Cause.** An unchecked exception reached the command line's handler, whose exit ran the shutdown hook, which halts with 0.

**Fix.** `PostMain` treats it as an internal error, with status 1 and a stack trace. A file of revocations that holds `null` is ignored like any other unreadable copy.

**Test.** `PostProcessIT.startThatFailsWithAnUncheckedErrorExitsWithStatusOne`. The fix costs nothing.
