# The shares of the heap

**Problem.** The picture, the requests and the contacts each assumed a share, and several structures had none. Every overrun ended the process.

| Structure | Share | At the limit |
| --- | --- | --- |
| Tracks, tombstones and hidden facts (`TrackWeight`) | Five eighths of the heap beyond 48 MiB | New tracks and sources are `overloaded`. |
| Alerts and further values beyond that (`TrackQuota`) | 20 MiB, of which values get 8 | `overloaded` |
| Replaced attributes (`StateHistory`) | 8 MiB | The oldest are discarded. |
| Requests and unread responses (`MemoryBudget`) | An eighth, and a fifth of what the picture leaves; at most a quarter and 256 MiB | 503 |
| Local contacts and retries | See `docs/security.md` | The oldest ordinary ones are evicted. |
| The search for duplicates and history reads (`SpareHeap`) | A sixteenth, and four fifths of what the picture leaves | 503; the search pauses. |

A fixed share for the last row was rejected. An eighth of the default heap would not let a division's picture be searched, and an eighth of a full small heap
is not there. Such work can be repeated, so it takes what is free and asks again at each scan or megabyte.

## What a track weighs

These are differences of class histograms at one of three posts, for 30,000 tracks with four values. A post without tracks has 20 MB.

| Step | Bytes per track | Of these, replaced attributes in `StateHistory` |
| --- | --- | --- |
| Creation | 1,280 to 1,380 | None |
| A changed label | 975 | About 270 |
| A drop instead | 1,220 | About 270 |
| A second source; a third | 1,505; 1,410 | About 270; 850 |
| Three sources repeat their reports, which gives hidden facts | 906 | None |
| A first alert | 1,850 | About 700 |

A member holds a track's attributes twice, because the replica and the log have separate decoders, and its hidden facts once. A claim takes 44 bytes in each copy, and took
another 50 for its text until `SharedTexts`. A track with four values now weighs 2.5 KB. With all ten values and four sources it weighs 9.4 KB, and 60,000 of those get 10.7 KB each in 1 GiB. Posts that held them measured 565 to 582 MB.

**The expanded form is charged in advance.** The first weights assumed 1 KiB and ignored it. Charging it when it appears would admit twice as many unchanging tracks. But a drop cannot be refused, and refusing a
changed label refuses every later position of that track. A further value is charged when it appears, because reserving all ten would not fit a division; the reserve of 8 MiB keeps such tracks moving in a picture that is just full.

The hidden facts that partial reports cause are never refused either. They use the weight of the drop, and count for the rest, which can exceed a full picture by 4% with four values and 10% with ten.
Charging all of them in advance, with 80 MiB as the fixed part, was tried first. A heap of 384 MiB then refused a sixth of 60,000 aircraft with eight values, which take 160 MiB while they do not change.

**The unit** of announcements stays one per 2 KiB of heap, so a post of 0.4.0 announces about the same share. Only an owner's own refusals depend on the weights, so they need no cluster version.

The shares are computed, not measured at run time, so that a refusal does not depend on the collector. They assume a member of every shard, whose tracks have all changed. The copies of a shard during a
transfer and the collector's headroom have no share. If every share is full at once, they add up to 95% of 1 GiB, and to all of 256 MiB.

`FullHeapIT` fills a heap of 256 MiB with tracks of three sources, and one post's retry table and contacts while it is cut off. It adds history reads and searches, kills and restarts a post, and submits a further value for every track, which can be refused.
An independent review (RW14) found that it passed if every change was refused. A changed label of 4,000 tracks with one source must now be saved. Where sources then disagree, a change takes capacity.
