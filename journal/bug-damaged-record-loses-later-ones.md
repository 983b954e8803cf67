# One damaged record lost all later retries and contacts

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A changed byte in the first of three records left none, with one line in the log and no copy.

**Cause.** `SnapshotFile` stopped at the first wrong checksum, and the next write replaced the file.

**Fix.** It looks for the next intact record at each offset, and copies the file to `NAME.corrupt`, as the outbox does. It stops at 16 KiB of zeros, because a preallocated copy that
has shrunk still has outdated records behind its padding.

**Tests.** `SnapshotFileTest.damageCostsOnlyItsRecord` and `copyThatHasShrunkHasNoEarlierRecords`.

**Cost.** None for an intact file. No alarm is raised.
