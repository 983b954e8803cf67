# N26: a blocked standard error stopped every feed, and SIGTERM

**Found by.** A code review.

**Symptom.** While the reader of the post's standard error was stopped, one refused message stopped all feeds, and
SIGTERM had no effect.

**Cause.** Only `EventLog` wrote on a thread of its own. Every other logger call blocked its caller.

**Fix.** `PostMain` replaces standard error with `NonBlockingOutput`, a bounded queue that drops and counts what does
not fit. An exit waits for it for at most a second. `EventLog` no longer has a queue of its own.

**Test.** `NonBlockingOutputTest`.

**Cost.** SIGKILL or a lack of memory can lose the last queued lines.
