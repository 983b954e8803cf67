# History reads ended a post, and slow clients blocked them (LM7, RV3, RV7, R33)

Found by an independent test of large loads, and by a code review.

**How it showed.** Four reads of a picture near the track limit ended the post. Two clients at a radio's rate blocked every other read of a past picture for minutes.

**Cause.** Each read decoded all tracks and reserved nothing. It kept one of two threads while its client read.

**Fix.** A picture is decoded in 16 passes over the segment's buckets, and sent as it goes. Every read reserves what it decodes in [`SpareHeap`](heap-shares.md), and gets 503 without room.
The response starts with its first part, so that this is usually a status and not a closed connection. Each read has its own thread, up to 64 of a kind, and holds one of the few
permits only while it computes.

**Tests.** `TrackArchiveTest.pictureNeedsAFractionOfTheMemoryOfAnExport`, `HistoryApiTest.readThatExceedsTheSpareMemoryIsRefused` and `stalledReadsOfPicturesAndExportsDelayNoFurtherOne`.

**Cost.** A picture reads its segment 17 times from the page cache, and decodes it once. An export of all tracks is refused where the picture nearly fills the heap.
