# The history invented drops for the tracks of a withheld shard (CN5)

**Found by** an independent test of the clients and connectors.

**How it showed.** A site was cut off, and another post restarted. Its history had a drop of the site's live emergency, `at=` omitted
the track without a mark, and no gap was listed.

**Cause.** A segment starts with the live picture, which lacks a shard that has not caught up, and a reader took every absent track as ended.

**Fix.** A segment that is written while a shard is withheld has the suffix `-partial`, and a new one starts when that changes. Its period is listed as a gap,
`at=` answers 404 there, and only a whole picture ends an absent track. 0.4.0 ignores such a file, and so also reports a gap.

| Option | Result |
| --- | --- |
| Recording nothing while a shard is withheld | Rejected. It loses the other shards' history for as long as a site is cut off. |
| Recording the stored tracks of that shard | Rejected. After a crash they are older than the history, and an empty disk has none. |
| A field in the chunk's header | Rejected. 0.4.0 could not read the file. |

**Test.** `TrackArchiveTest.withheldShardIsAGapAndEndsNoTrack`.

**Cost.** That post has no past picture for such a period. After going back, 0.4.0 does not delete these files.
