# The log and its checkpoints

A post must never report a lost write as synced, must tell a torn tail from corruption, and must
survive a full disk with bounded memory.

## Torn tail or corruption

- **A checksum per record, and stop at the first bad one.** A flipped bit in the middle then drops
  synced records silently. Searching for a later valid record does not help: the pages of one
  unsynced batch reach the disk in any order, so a power loss would look like corruption.
- **Chosen: one frame per fsync.** A frame is written only after its predecessor is durable, so only
  the last one can be torn, and any valid frame after an invalid one proves corruption. The header's
  CRC covers the file number and offset, so stale blocks never validate.

A [separate position](bug-corrupt-last-frame.md) tells damage to the last frame from a torn tail.
Other corrupt state is not salvaged: a prefix would claim to be a log that it is not.

## A failed write

- **Retry the fsync.** Unsafe: Linux can mark the pages clean after the first failure.
- **Exit.** Safe, but the post would lose its picture and restart in a loop on a full disk.
- **Keep the records and rewrite them elsewhere.** Memory grows with the outage.
- **Chosen: discard, then repair with a checkpoint.** One path serves a failed write and a backlog
  above 64 MiB. The new segment stays empty until the checkpoint is durable, so a crash during the
  repair leaves a prefix.

Trial: three posts, one on a 20 MiB tmpfs that was filled under load. It raised `storage_stalled`
2.1 s after the first failure and its roles moved. When space returned it resumed without a restart.
None of 126,000 reports was refused or unknown.

## Cost of fsync

Median `fdatasync` after a 600-byte write, three alternating runs on a heavily loaded virtual machine:

| File system | Appending | Into written zeros |
| --- | --- | --- |
| ext4 with a journal (loop device) | 2.21, 2.26, 2.30 ms | 0.65, 0.75, 1.86 ms |
| ext4 without a journal | 1.01, 1.43, 1.20 ms | 1.47, 0.99, 1.18 ms |

Segments are therefore extended with 256 KiB of zeros at a time; it gains nothing without a journal.

One fsync cost about 0.3 ms of CPU. The log thread of a post in a six-post cluster at 20,000
reports/s used 0.042 core with at least 4 ms between fsyncs, 0.028 with 8 ms and 0.026 with 10 ms.
8 ms is used: it adds 4 ms on average to each of the two writes on a 600 ms path.

At brigade load the log thread takes 0.024 core. An interval of 16 ms saved 0.006 core in one side-by-side run, and was not taken
for its latency.

The interval of 8 ms was not aligned with the protocol's iterations, so a record waited 4 ms on average. A sync now starts at the end of the first iteration after
10 ms, which by calculation gives the same wait with a third fewer syncs. Each batch wakes the log thread seven times, since both files need their data, their
inode and a flush. The position cannot share the frame's sync, because it must never be durable before the frame.

## Files

| File | Holds |
| --- | --- |
| `identity.properties` | The cluster and the post that own the data directory |
| `peers.json` | The peers' last addresses |
| `NAME.roster`, also beside `post.toml` | The newest learned roster, for a start without `state/`. A full disk can still update `NAME.roster.preallocated`. |
| `state/synced-position`; `NAME.position` beside `post.toml` | The end of the synced log. The second also has the highest generation, above which a restore starts. |
| `NAME.position.stalled` | It exists while writes fail or block, and tells the next process that its stored picture is old. |
| `state/voter-*` | Preallocated files to which the voter syncs its state while the log is stalled |
