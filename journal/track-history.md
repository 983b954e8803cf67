# The track history

**Problem.** A trail began when the console opened, and an incident could not be reviewed. With an hour of the brigade's load
stored, which is 72 million updates, one track's hour must take under 200 ms and the picture at any moment under 2 s. Recording may
take 4 bytes per update and 0.03 core. The code says "archive", because "history" already means the history id.

## Layout

The codec is stateful, so a reader decodes from the start of a stream. One stream would need half a minute for one track's hour.

- **Segments** bound the picture's read. Each file starts with the whole picture, and ends after 40 updates per track or 10 minutes.
  The picture is a copy of the fan-out's, so the same step ends every gap, whatever caused it.
- **Buckets** bound a track's read. A hash of the id selects one of the segment's codec streams.
- **Chunks** bound the loss at a kill. Each second appends one frame per bucket, with an index and checksums. The file is synced every 5 s.
- A version's time is when this post showed it. It is exact up to 4,000 updates a second, and takes 4 bits above that.

Rejected by reasoning: writing one stream, and sorting it by track when its segment ends. It needs one encoder, but codes each update three times.

## Limits

The fan-out thread adds to a queue of three versions per track, and at least 200,000. If that is full, or a write fails, the segment ends and a gap begins. Before each
write, the oldest files are deleted until the budget holds and 2 GiB are free. Retention counts recorded time and not the clock, so that one
wrong step of cluster time cannot delete a day.

Gaps are in a header and in `after_gap`, and not lines of their own, so that every line of a response is a track. A read therefore checks the
checksums of its chunks before it sends the header, without decoding them, so that damage in the middle of a file is listed too.

A read holds a thread until its client has taken the response, but [no permit to decode](bug-history-reads-exhaust-heap.md).

## Measurements

`trackpicture benchmark-codec --case history` records an hour, and reads it from the page cache, without HTTP.
Its feed has no expiry, so the picture grows from 60,000 to 90,000 tracks. Each row is one run on three cores of an overloaded machine. Reads
are the median and the maximum of 21, and the tracks are the most frequent ones.

| Layout | Bytes per update | Core | One track's hour | A picture |
| --- | --- | --- | --- | --- |
| 512 buckets, segments of 2 million updates | 3.61 | 0.030 | 503 ms, 1,457 ms | 1.0 s, 1.7 s |
| 256 buckets | 3.41 | 0.029 | 493 ms, 915 ms | 0.9 s, 1.5 s |
| 256 buckets, segments by the picture's size, no sort for one track | 3.47 | 0.028 | 201 ms, 418 ms | 0.6 s, 1.0 s |

The first two rows shared their cores with each other and with a compiler, so they do not show the last changes' own gain. Three more
processes read the last row's files in 195 to 200 ms at the median, and in 331 to 355 ms the first time. **The target for one track is thus
only reached, and is missed by a first read.** The cost on real posts under load, and reads from a cold disk, were not measured.

- I overlooked the encoders' memory. Each takes 0.1 MB, half of it in the tables for first states: 52 MB with 512 buckets, and about 26 MB with
  256, which was chosen for that reason. A read of a picture needs as much while it runs. Restarting the models after a segment's first
  picture saved only 1 MB, because new tracks fill the tables again. Smaller tables would allow 512 buckets, and halve a track's decoding.
- A small picture gets fewer buckets. A post's first segment can start empty, and its 2 million updates in 16 buckets then added half to
  the work for a track's hour. A segment's length therefore follows its first picture too.

## Less time and memory

On real posts, recording took 0.032 core under `brigade`, and 0.65 core during the first load of `division`. A third and two thirds of that went to
first states, and a fifth under `brigade` to sorting each chunk by id.

- A frame's times follow the codec's own order, so nothing sorts by id. The fan-out thread copies each id's hash, which selects the bucket.
- A stream's 25 small tables became one, and a segment discards its models after its first picture.
- The facts of one report are one flag instead of about twenty, and a segment has 40 updates per track instead of 25.

| 470 s of the benchmark's load, one run each at the same time, on an overloaded machine | Before | After |
| --- | --- | --- |
| Core | 0.039 | 0.026 |
| Heap of the encoders and their dictionaries | 50 MB | 15 MB |
| Bytes per update | 3.41 | 3.19 |
| One track, median | 90 ms | 105 ms |
| A picture, median and maximum | 1.1 s, 2.1 s | 1.2 s, 2.3 s |

The changes were measured only together, and with the compact attributes of the same period. `division` needs 0.16 core between the starts of its segments, [once the queue is large enough](division-overload.md). Its
200,000 updates a second would fit 0.1 core only if the history omitted versions.

## The console

A playback is a second picture in the worker, which is loaded whole for each time. The live stream continues, and feeds the banners. Loading
a period of versions would play more smoothly, but a minute of the brigade's load is 300 MB of JSON.
