# After a total disk failure, the stored picture moves tracks back (open)

**Found by** an independent test of the core.

**How it showed.** During a quiet time, the file system with a post's bundle and data began to fail every write. The post
kept showing updates. After a reboot while cut off, it served by default an older position and a dropped track, marked
`unconfirmed`.

**Cause.** The disk still stated that it covers the shown picture. Neither the log nor the
[two marker files](bug-stored-picture-after-blocked-sync.md) could record the failure.

**Why it is open.** That disk is byte for byte what a crash at the moment of the failure leaves, so no check at the start
can tell. One of two documented behaviours would have to go: a post with a failed disk keeps showing the picture, and a
post that crashes while cut off serves its stored one. Both matter more to a watch officer.

**Test.** `StoredPictureTest.diskThatTookNoWriteDoesNotCoverTheLaterPicture` is expected to fail.
