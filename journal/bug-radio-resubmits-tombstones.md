# N66: a radio resubmitted its tombstones until they expired

- **Found by:** an independent test of dissemination.
- **Symptom:** After a restart of the cluster, a radio submitted each of 20,000 dropped tracks again every 5 s.
- **Cause:** A relay omits the tombstones of tracks that the radio does not hold, so the radio never saw the owner's
  state. It ignored the owner's answer.
- **Fix:** `RestorationTracker` ends a restoration once the owner has answered it and the replica, current as of a later
  time, still has no entry. A former member's log had the same loop, and uses the same rule.
- **Tests:** `ReturningPostTest.radioStopsResubmittingTombstonesThatTheOwnerHolds`.
- **Cost:** None. Each tombstone is still submitted at least once, because the new generation may lack it.
