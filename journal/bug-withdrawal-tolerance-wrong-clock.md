# A withdrawal's tolerance applied to the wrong clock

**Found by** the independent test of the new order of requests.

**How it showed.** With two sensors on a track, the second one's late drop removed its own later report, and the first
one's drop got no tolerance against the second one's fast clock.

**Cause.** The first version of the order took the sources of the identity for the source of the position.

**Fix.** A withdrawal is compared exactly with its own source's latest report, which the owner keeps in memory. A
position from before a takeover counts as that source's, which errs toward keeping the track.

**Test.** `RequestOrderTest.withdrawalHasAToleranceOnlyAgainstThePositionsOfOtherSources`.

**Cost.** None.
