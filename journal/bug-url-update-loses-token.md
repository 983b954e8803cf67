# The console could ignore a token in its URL

**Found by** reading, after a browser test of a change of officers had timed out once. That run left no trace, so this cause is not proven.

**Cause.** The console read the fragment when it handled `hashchange`. Its own delayed update of the URL can come first, and the previous officer then stayed signed in.

**Fix.** It reads the URL of the event.

**Test.** "a token in the fragment signs in" in `faults.test.ts`.

**Cost.** None.
