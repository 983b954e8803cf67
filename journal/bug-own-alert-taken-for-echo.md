# An alert at the time of its source's own position was taken for an echo

**Found by** the simulator, in `ClusterChangesTest.rolesSettleWhenEveryDiskIsSlow`.

**How it showed.** A sensor sent a position and a new alert with the same rounded time, while an earlier alert was
active on a track that an operator had also moved. The alert was `superseded`.

**Cause.** [The fix for a two-way gateway](bug-gaps-in-echo-and-entry-rules.md) took every position of a shared track
for another source's.

**Fix.** The owner records which source reported each position of an alert. Where a new owner does not know it, an alert
from one of the track's sources is raised, since a lost alert is worse than an echo.

**Test.** `AlertCopiesTest.alertAtTheTimeOfItsSourcesOwnPositionIsNoEchoOnASharedTrack`.

**Cost.** Two more entries in the history per position of an alert.
