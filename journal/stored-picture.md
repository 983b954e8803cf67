# The stored picture

The replica reached the disk only in checkpoints, every 30 s, so `allow_stale=true` served an old or empty picture after a crash.

| Option | Cost, by calculation |
| --- | --- |
| A checkpoint every 4 s | About 7 MB/s at 600,000 tracks |
| Changed states in full | About 45 bytes each |
| A codec stream | 2 to 4 bytes each, but a second dictionary of 50 MB at 600,000 tracks, and every track in full after each checkpoint |
| Absolute positions under a serial number per entry | About 16 bytes each, for at most one state per track and 2 s. Finding them scans every entry: 0.04 core at 600,000 tracks, measured |
| Differences under that number, encoded as each update is applied (chosen) | About 8 bytes each, for every update |

A shard's pending changes go to the log just before it is copied, so later records apply both to that copy and to the log. A failed checkpoint therefore needs no handling, and a checkpoint can copy its shards in steps of 100,000 tracks.

With absolute positions, 20,000 tracks and 8,000 reports/s on three real posts, every track was at least as new after SIGKILL as 3 s before it, and equal after SIGTERM.
