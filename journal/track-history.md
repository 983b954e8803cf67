# The track history

**Problem.** A trail began when the console opened, and an incident could not be reviewed. With an hour of the brigade's load
stored, which is 72 million updates, one track's hour must take under 200 ms and the picture at any moment under 2 s. Recording may
take 4 bytes per update and 0.03 core. The code says "archive", because "history" already means the history id.

## Layout

The codec is stateful, so a reader decodes from the start of a stream. One stream would need half a minute for one track's hour.

- **Segments** bound the picture's read. Each file starts with the whole picture, and ends after 25 updates per track or 10 minutes.
  The picture is a copy of the fan-out's, so the same step ends every gap, whatever caused it.
- **Buckets** bound a track's read. A hash of the id selects one of the segment's codec streams.
- **Chunks** bound the loss at a kill. Each second appends one frame per bucket, with an index and checksums. Nothing is synced, because
  the log's syncs must not wait for this data. A power loss therefore costs what the kernel had not written.
- A version's time is when this post showed it. It is exact up to 4,000 updates a second, and takes 4 bits above that.

Rejected by reasoning: writing one stream, and sorting it by track when its segment ends. It needs one encoder, but codes each update three times.

## Limits

The fan-out thread adds to a queue of 200,000 versions. If that is full, or a write fails, the segment ends and a gap begins. Before each
write, the oldest files are deleted until the budget holds and 2 GiB are free. Retention counts recorded time and not the clock, so that one
wrong step of cluster time cannot delete a day.

Gaps are in a header and in `after_gap`, and not lines of their own, so that every line of a response is a track. A file that is damaged in its
middle is found only by the read. The versions then have `after_gap`, but the header lacks that gap.

## Measurements

`trackpicture benchmark-codec --case history` records an hour, and reads it from the page cache, without HTTP.
