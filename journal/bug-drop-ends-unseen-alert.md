# TR15, TR19, CL22, CL23: an operator's drop ends an alert that nobody saw

Found by an independent test of the track rules and of clients.

**How it showed.** The repetition of a drop ended an emergency that had arrived in between (TR19). A TAK operator's delete at a cut-off post ended one
that it never showed (CL22), and a drop of an old emergency ended a new one (CL23). An operator's withdrawal did not drop a merged track (TR15).

**Cause.** A drop listed kinds, taken from the picture at each attempt. A withdrawal listed nothing, ended all, and counted as a sensor's.

**Fix.** A drop and an operator's withdrawal list each alert by kind, source and stated time. `ShownAlerts` remembers since when a post shows each, so
every attempt lists those of the decision's time. The owner ignores the list of a repetition.

**Test.** `MergedIdsTest.dropNeverEndsAnAlertThatItsPostShowedOnlyAfterwards`, `dropOfAnEarlierEmergencyLeavesANewOneUncertain`, `TrackModelTest`.

**Cost.** A drop whose stated time precedes the post's restart, or the alert's last repetition, leaves that alert uncertain until a second drop.
