# After a post's fast clock, a console's repeated action replaced a later one

**Found by** an independent test of the clients.

**How it showed.** A console acted at a cut-off post whose clock was an hour fast. After the correction, its repeated
`hostile` replaced another operator's later `friend`.

**Cause.** `OperationTracker` dated every action after its previous one. Posts ignore a time that is so far ahead, and
dated each attempt by its arrival. `ClusterClock` also kept the fast time for 30 statuses.

**Fix.** A status whose time goes back resets the clock. Open actions are moved by that step, and new ones ignore a
previous time that is in the future.

**Test.** `console/test/unit/decision-times.test.ts`.

**Cost.** None.
