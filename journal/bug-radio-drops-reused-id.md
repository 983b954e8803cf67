# N14: a radio dropped a live track after a long outage

- **Found by:** an independent test of dissemination.
- **Symptom:** An id ended and returned twice during a radio's outage. The radio then dropped the live track at a
  version that no owner had assigned, and ignored its updates.
- **Cause:** One frame held the first tombstone, the live state and the second tombstone, in that order. The last freed
  the dictionary slot, so the next replacing position took the track for collected.
- **Fix:** `UnsentChanges.encodeSelection` sends only the highest version of each id. The digest now [repairs such a
  tombstone](bug-spurious-replica-state.md) too.
- **Tests:** `TombstoneTest.idThatReturnsTwiceDuringAnOutageStaysLiveAtARadio`.
- **Cost:** One map insertion per state of a compacted frame; not measured.
