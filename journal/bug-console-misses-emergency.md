# An emergency could be missed, and a search opened another track (N56)

**Found by** the independent test of the console.

**How it showed.** A new emergency was added at the end of a held list, was hidden by a search, or had no red ring.
`VIPER1` opened VIPER10.

**Cause.** Any key made the focused list hold its order for good. Alerts led only the default order, the selection
covered the ring, and only 100 alerts had one. Enter took the first row.

**Fix.** Alerts lead every list, and a new one sorts a held list. The keyboard holds the order for 5 s after it moves
the selection. Every alert has its ring. Enter prefers an exact id or label.

**Test.** `console/test/browser/display.test.ts`.

**Cost.** A new alert can move the row under the pointer.
