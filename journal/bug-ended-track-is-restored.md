# N13: a returning post revived an ended track

- **Found by:** independent tests of the core, of dissemination and of outages.
- **Symptom:** A track had a long validity when a post stopped, got a shorter one, and ended. After a restart of the
  others, that post revived the track at its old position, or put its `hostile` amendment on another object with the
  same id.
- **Cause:** `GenerationMerge` and `ReplicaMerge` assume that every state of a collected track has expired. A
  tombstone's retention followed only its last validity, so that was false.
- **Fix:** A version records the latest expiry of its predecessors if that is later than its own (`TrackLineage`), and
  its tombstone lasts until one expiry time after that. The reverse case is fixed too: an expired later state now ends a
  recovered older one that has a longer validity.
- **Second attempt:** One of 2,000 seeds showed that a forced recovery still left such a tombstone out as expired. The
  merge and the restoration now keep it.
- **Also found:** In the simulator, a tombstone was collected just after it had recorded a withdrawal, and an earlier alert
  was then saved. A tombstone now also lasts for one expiry time after its latest drop or withdrawal.
- **Rejected:** Recording where each generation ended. A post can miss several generations, and a forced recovery from
  an old replica would still revive the track.
- **Remains:** A tombstone that an earlier release has written or collected has no such record.
- **Tests:** `ReturningPostTest` and `RestorationRulesTest`. The simulator has a new phase, `LongOutage`, with which 29
  of the first 400 seeds failed on the old code.
- **Cost:** One stored field. Such a tombstone can count towards the limits on tracks for up to 30 days.
