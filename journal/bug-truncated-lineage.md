# K4: a long series of failed epochs needed `force-recover`

- **Found by:** the guarantees stated it as a limit.
- **Symptom:** After more than 16 epochs in a row that ended before their standby was installed, the loss of the owner
  stopped the shard.
- **Cause:** A grant listed at most 16 predecessors, so the search for a log did not reach the last installed pair.
- **Fix:** The list has no limit. From 8 predecessors on, the owner asks its former standbys for their logs, and omits
  each epoch whose standby has left it without the log. The search would skip exactly those. `model/takeover.pml`
  includes the omission.
- **Tests:** `LongLineageTest`, with 18 and 100 such epochs.
- **Cost:** An epoch whose standby was lost or has restarted stays in the list until a later one is installed.
