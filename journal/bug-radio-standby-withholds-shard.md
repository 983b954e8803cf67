# A radio standby never completed a returning post's shard

- **Found by:** the simulator's new phase `LongOutage`, in a cluster of three radios.
- **Symptom:** A post that returned after a long outage was still `recovering` 60 s after all faults had ended.
- **Cause:** Just after its installation, the standby received a position of its former stream, which said that
  tombstones had been omitted. It then took its own replica for incomplete, and announced no position to a subscriber
  that held a track which it lacked.
- **Fix:** An installed standby ignores that mark. Another seed showed a second path, with an ended track that stayed
  shown: a standby that installs from its own log kept an earlier mark. It now adds the tombstones and clears the mark.
- **Tests:** Two cases of `TombstoneTest`. It was not reproduced on real
  processes.
- **Cost:** None.
