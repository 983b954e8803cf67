# A read revived a track while a pair was unreachable

**Found by** the independent test of the fixes to reads.

**How it showed.** The client read that a track was gone, and got it again from a cut-off post.

**Cause.** The first fix of N45 recorded an absence only at a post that was current in every shard.

**Fix.** An absence also counts at the post that last sent the track, unless that post withholds shards.

**Test.** `ReadFailoverTest`.

**Cost.** None.
