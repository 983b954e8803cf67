# Removals ended the wrong imported alerts (FE5, FE9)

**Found by** the independent test of federation in 0.4.0, on real processes.

**How it showed.** A drop of a frozen symbol during an outage ended a later emergency that nobody had seen (FE5). A device could not cancel its emergency in the neighbouring cluster (FE9).

**Cause.** An import kept the federate's time of receipt, which precedes its arrival by the whole outage. A cancellation applied only within its cluster's scope.

**Fix.** An imported alert counts as received when it arrives. A cancellation that names its kind covers every cluster's alerts, and crosses even if its cluster states nothing else. The owner marks what a federate's
cancellation has ended, so a later retraction revives nothing.

**Tests.** `FederatedImportTest.dropDuringAnOutageEndsNoEmergencyThatHadNotArrived`, `droppedEmergencyStaysEndedWhenANewStreamRestatesIt` and `cancellationInTheImportingClusterEndsTheAlertInBothForGood`.

**Cost.** None measured. A cancellation without a kind still ends only its own source's alerts, and sources of two clusters are never the same.
