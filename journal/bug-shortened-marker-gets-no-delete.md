# A reconnecting TAK client kept a marker whose validity had been shortened (CN13)

**Found by** an independent test of the clients and connectors.

**How it showed.** A device held a marker that was valid for a day. While it was away, a report with a validity of 5 s and a drop followed, and it got no delete.

**Cause.** A missed drop was sent only while the tombstone's own validity lasted.

**Fix.** It is also sent until every earlier version has expired, which the tombstone records.

**Test.** `MissedDropsTest.expiredMarkerNeedsADeleteIfAnEarlierVersionWasValidForLonger`.

**Cost.** The picture keeps such a tombstone for as long.
