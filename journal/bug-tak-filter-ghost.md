# A TAK client keeps a track that left its filter during an interruption (open)

**Found by** the developer, while fixing [the missed drops](bug-tak-missed-drops.md).

**How it showed.** In a unit test, a client with a filter connects after a marker has moved out of it, and gets no
delete. A device that held the marker keeps it until it is stale.

**Cause.** A post does not know what a device holds from an earlier connection, which may have been to another post.

**Options.** A delete for every track outside the filter would send up to the whole picture to a client that has a
filter to avoid that, and would remove markers that the device has from other sources. It was not built. Memory per
client would cover only a reconnection to the same process.

**Test.** `MissedDropsTest.trackThatLeftTheFilterIsDeleted`, expected to fail.
