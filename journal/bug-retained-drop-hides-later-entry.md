# A returning post hid a track that was entered after its drop

**Found by** seed 8902 of the simulator, at `604217a3`. No clock is involved.

**How it showed.** A cut-off pair amended a track and dropped it. After `force-recover`, an operator entered it again on the other side.
When a member of the pair returned, it served that shard as current, without the track.

**Cause.** The new generation lacks the amendment. `ShownPicture.isBehind` therefore keeps the post's own state, here a tombstone,
until the owner has saved its restoration. The shard's status described the replica, not what was shown.

**Options.** Showing the owner's state at once would show the track without an amendment that this post has shown. Showing the
merged state would give a version a second value.

**Fix.** The post keeps its state, and says that the shard is not current until the merge is saved. A starting post withholds a shard
in which a retained tombstone hides a track that survives the merge. At any post, the shard's lag keeps growing while a retained
state, live or dropped, hides a state of the owner that is as recent.

**Test.** `RetainedDropTest`, for a running and a restarted post.
