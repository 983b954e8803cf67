# A returning post hides a track that was entered after its drop (open)

**Found by** seed 8902 of the simulator, at `604217a3`. It was not tried on real posts.

**How it showed.** A cut-off pair amended a track and dropped it. After `force-recover`, an operator entered it again on the other side.
When a member of the pair returned, it served that shard without the track.

**Cause.** The new generation lacks the amendment. `ShownPicture.isBehind` therefore keeps the post's own state, here a tombstone,
until the owner has saved its restoration.

**Why it is open.** Showing the owner's state at once would show the track without an amendment that this post has shown. Showing the
merged state would give a version a second value. Neither was built.

**Test.** `RetainedDropTest`, which is expected to fail.
