# N66: a radio resubmitted its tombstones until they expired

- **Found by:** an independent test of dissemination.
- **Symptom:** After a restart of the cluster, a radio submitted each of 20,000 dropped tracks again every 5 s.
- **Cause:** A relay omits the tombstones of tracks that the radio does not hold, so the radio never saw the owner's
  state. It ignored the owner's answer.
- **Fix:** `RestorationTracker` ends a restoration once the owner has answered it and the replica, current as of a later
  time, still has no entry. A former member's log had the same loop, and uses the same rule.
- **Second attempt:** That was not enough on real processes, where the radio still made 105,879 submissions in 30 s. A
  radio whose relay omits tombstones now keeps its own, and submits one only if the track appears again.
- **Tests:** `ReturningPostTest.radioStopsResubmittingTombstonesThatTheOwnerHolds`.
- **Cost:** If only a radio holds a drop that `force-recover` has lost, a returning post can show the track again until
  the radio has resubmitted the drop.
