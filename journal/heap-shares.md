# The shares of the heap

**Problem.** The picture, the requests and the contacts each assumed a share, and several structures had none. Every overrun ended the process.

| Structure | Share | At the limit |
| --- | --- | --- |
| Tracks, tombstones and hidden facts (`TrackWeight`) | Half, at 1 KiB per unit | New tracks and sources are `overloaded`. |
| Requests and unread responses (`MemoryBudget`) | A quarter, and at most 256 MiB | 503 |
| Local contacts and retries | See `docs/security.md` | The oldest ordinary ones are evicted. |
| The search for duplicates and history reads (`SpareHeap`) | A sixteenth, and what the picture leaves of its half | 503; the search pauses. |

A fixed share for the last row was rejected. An eighth of the default heap would not let a division's picture be searched, and an eighth of a full small heap
is not there. Such work can be repeated, so it takes what is free and asks again at each scan or megabyte.

The shares are estimates of live bytes, not measurements at run time. The copies of a shard during a transfer, the history's encoders and the codecs' tables are covered only by the
other half of each track's 2 KiB.

`FullHeapIT` fills a heap of 256 MiB with tracks of three sources, adds history reads and searches, and kills and restarts a post. In one run, the survivors then held 184 MB of live objects.
It has no cut-off post, so it does not fill the contacts.
