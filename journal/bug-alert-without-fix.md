# An emergency without a fix was refused, or moved to 0, 0

**Found by** the second independent test of the clients and connectors.

**How it showed.** An alert at 0, 0 under a device's own uid was `implausible` and reached nobody. One under a separate
uid moved there.

**Cause.** The placeholder was treated as a position, and the test of reach had no exception for alerts.

**Fix.** An alert without a fix, or with an implausible position, is raised at the track's last position.

**Test.** `OvertakenReportsTest.alertWithoutAUsablePositionIsRaisedAtTheLastOne`.

**Cost.** None.
