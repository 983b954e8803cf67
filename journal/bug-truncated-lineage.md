# K4: a long series of failed epochs needs `force-recover`

- **Found by:** the guarantees state it as a limit.
- **Symptom:** After more than 16 epochs in a row that ended before their standby was installed, the loss of the owner
  stops the shard.
- **Cause:** A grant lists at most 16 predecessors, so the search for a log does not reach the last installed pair.
- **Still open:** Without the limit, each failed epoch would enlarge the next vote on links that are already failing. An
  epoch cannot be left out, because its standby may have been installed without the owner's knowledge. Every post keeps
  its log while the list is truncated, and `force-recover` reads all reachable logs.
- **Tests:** `LongLineageTest` is expected to fail with 18 such epochs, and passes with 5.
