# `watch --once` exited 0 on an old picture (K20)

**Found by** an earlier check of the promises.

**How it showed.** At a cut-off post, only a line on standard error told a script that the picture was not current.

**Cause.** The command ignored `isCurrent()`.

**Fix.** It prints the tracks and exits 3. `getTracks` and `findTrack` are unchanged, because their types cannot carry a
state; `readPicture` and `readTrack` do.

**Test.** `WatchCommandTest`.

**Cost.** A script that accepts an old picture must accept status 3.
