# Reads were called current while a pair was unreachable (N16)

**Found by** the independent test of reads.

**How it showed.** A cut-off pair saved updates. Another post stated a lag of 0.2 s, `isCurrent()` was true, and a
stream that moved there removed a live hostile track.

**Cause.** A post's lag omits shards without a live member, and no header or field of a read named them.

**Fix.** `Trackpicture-Unreachable-Shards` and `unreachable_shards` name them, and `Trackpicture-Lag-Ms` includes them.
The Java client and `watch --once` warn, and the console says "Partly current". Neither removes an unsent track of such
a shard, or any during a backlog. A status now follows the updates that it covers.

**Rejected.** Adding these shards to `lag_ms` would hide the lag of all other shards for as long as a pair is lost.

**Test.** `ReadStatusApiTest`, `ClientPictureTest`, `ReadFailoverTest` and `console/test/browser/outages.test.ts`.

**Cost.** Other stream clients must check the new field.
