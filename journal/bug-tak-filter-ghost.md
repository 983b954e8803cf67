# A TAK client kept a track that left its filter during an interruption

**Found by** the developer, while fixing [the missed drops](bug-tak-missed-drops.md).

**How it showed.** A client with a filter connected after a marker had moved out of it, and got no delete. A device that
held the marker kept it until it was stale.

**Cause.** A post does not know what a device holds from an earlier connection, which may have been to another post.

**Fix.** Every post keeps the bounding box, domains and affiliations of each track's states until 10 minutes after they
are stale, in `TrackExtents`. After a restart it starts from its stored picture. A first picture has a delete for each
track outside the filter whose extent intersects it.

**Options.** A delete for every track outside the filter would send up to the whole picture. Memory per client would
cover only a reconnection to the same process.

**Test.** `MissedDropsTest.trackThatLeftTheFilterIsDeleted` and `trackThatLeftTheFilterDuringARestartIsDeleted`,
`PictureTest`.

**Cost.** 56 bytes per track, and deletes for tracks that the client never held. A post that starts with an empty disk
knows no earlier state.
