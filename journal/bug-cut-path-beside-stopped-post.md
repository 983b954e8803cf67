# A cut path was never bypassed while the third fast post was stopped

Found by an independent test of recovery.

**How it showed.** Of three fast posts and a radio, one fast post was stopped. A cut between the other two then froze a picture and
failed 75% of the reports for as long as it lasted.

**Cause.** `LinkLayer.selectIntermediate` excluded radios if the roster had another fast post, even a silent one.

**Fix.** A fast post that fell silent more than 1.5 s before the peer does not count.

**Test.** `SmallClusterTest.cutPathIsBypassedThroughARadioWhileTheThirdFastPostIsStopped`.

**Cost and limits.** The radio then carries the traffic between those two. A post that loses both at once, as when the third one stops
while it is the bypass, still uses no radio ([details](bug-post-reaches-only-radios.md)).
