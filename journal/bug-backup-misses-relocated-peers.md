# A backup bearer no longer reached peers that had relocated

CO6. Found by the independent test of the core of 0.4.0. Fixed.

**How it showed.** Two posts without a backup relocated. The third then stayed `cut_off` on its jammed satellite, beside a working backup.

**Cause.** The path from a backup to a peer's first bearer had only the roster's address, and that peer sends nothing on an idle path.

**Fix.** Those paths take the addresses of `PeerDirectory` every second. A backup's own address is still never passed on.

**Test.** `BackupPathsTest.pathToAFirstBearerFollowsItsPost`.

**Cost.** None.
