# A Java stream kept dropped tracks while any pair was unreachable

**Found by** the independent test of the fixes to reads.

**How it showed.** After a failover, a dropped emergency of a healthy shard stayed in the stream's picture.

**Cause.** The first fix of N16 stopped every removal, because the client did not know a track's shard.

**Fix.** A track's first update in a JSON stream names its shard, and the client decides for each shard.

**Test.** `ClientPictureTest` and `ReadStatusApiTest`.

**Cost.** One more field in each first update.
