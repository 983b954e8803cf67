# Equal logs at the start of an epoch

**Problem.** When an owner is lost, its two standbys usually differ by a few entries. The next epoch then started with a transfer against the receiver's replica: every
track of the last seconds, all hidden facts, a digest of the whole shard, and a new snapshot on disk. Traces of `radio-brigade` showed 5 kB and 0.5 s for 250 tracks at a radio, and 1.3 s
more after a rejection. The receiver also forgot its recent updates, from which it answers retries after a second loss.

**Decision.** A standby keeps the owner's messages until they are saved. When it seals for a failed owner, it sends the other standby those without that standby's notice.
By then nearly all notices have arrived, so little is sent twice. A sealed standby stores them without a notice, which `group.pml` already permits. The exchange takes one hop, and the vote two.
It starts with cluster version 8.

| Alternative | Why not |
| --- | --- |
| The new owner sends the missing entries with the start of its epoch. | It helps only if the owner has the longer log. |
| The longer log is cut back. | A log keeps no earlier states. |

**Test.** `ShardTransferTest.standbysWithDifferentLogsStartTheNextEpochWithoutATransfer`.
