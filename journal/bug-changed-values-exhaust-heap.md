# Changed values and drops exhausted the heap (OT6, OT9)

Found by an independent test of the operator's tools.

**How it showed.** Three posts had 256 MiB each, and a limit of 131,072 tracks. One sensor changed the labels and markings of 114,000, and a post ended with
`OutOfMemoryError`. So did `admin drop-source` of 117,800, which the runbook `source_throttled` prescribes.

**Cause.** `TrackWeight` assumed 1 KiB per track. A new one takes 1.3 KB, because it stores its only report in one object. A changed value or a drop expands that
into claims, in the replica and in the log, and the weight stayed the same. `StateHistory` also kept the replaced attributes of up to 65,536 versions, and counted 80 bytes for each.

**Fix.** A weight is now [measured bytes](heap-shares.md), and includes the expanded form from the start. Agreeing claims share their texts, and `StateHistory` keeps 8 MiB of replaced attributes.

**What failed.** A limit of one track per 3 KiB covers a drop, but refuses 60,000 tracks with four sensors in 1 GiB, because each further source then costs 6 KiB of the heap.

**Tests.** `TrackQuotaTest.changedValuesAndADropAddNoWeight` and the three tests after it, `StateHistoryTest.excessOfReplacedAttributesDiscardsTheOldestSteps`, and `FullHeapIT`.

**Cost.** A heap holds fewer tracks that never change: 256 MiB holds about 54,000 with four values instead of 131,072, and 4 GiB 1,050,000 instead of 2,097,152.
A burst of changed attributes shortens the history from which a radio resumes after the loss of its relay.
