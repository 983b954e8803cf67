# After a blocked sync, the stored picture moved tracks back

**Found by** an independent check of recorded requests.

**How it showed.** A post's syncs blocked while it kept showing updates. After a restart while cut off, it served by
default an older position and a dropped track.

**Cause.** The record that revokes the stored picture's coverage waited behind the sync. Only a [failed
write](bug-stored-picture-after-full-disk.md) deleted `last-write-succeeded`.

**Fix.** Another thread deletes that file once a write has taken a second. It first creates `NAME.position.stalled`
beside `post.toml`, in case the data directory blocks or is read-only. The next process revokes the coverage for either
sign.

**Test.** `FileStorageTest.nextProcessLearnsOfABlockedSync`.

**Cost.** One thread. If one device holds both directories and takes no write until the power fails, nothing can record
the stall.
