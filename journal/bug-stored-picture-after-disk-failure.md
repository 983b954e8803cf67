# After a total disk failure, the stored picture moved tracks back

**Found by** an independent test of the core.

**How it showed.** During a quiet time, the file system with a post's bundle and data began to fail every write. The post
kept showing updates. After a reboot while cut off, it served by default an older position and a dropped track, marked
`unconfirmed`.

**Cause.** The disk still stated that it covers the shown picture. Neither the log nor the
[two marker files](bug-stored-picture-after-blocked-sync.md) could record the failure.

**The two histories.** That disk is byte for byte what a crash at the moment of the failure leaves. After the crash the stored
picture is the last one shown, and after the failure it is not. No check at the start can tell.

**Fix.** Only a clean stop is proof. The log states that it covers the picture only then, and the next process retracts that with its
first record. Without that proof, a reader must ask for the stored picture with `allow_stale=true`. The console asks by itself, and keeps
any later state that it has.

**Rejected.** Stopping the picture of a post whose disk fails would keep the default, but a watch officer needs the picture more.

**Cost.** A program that reads from a post that crashed while cut off now gets 503 until it sets the parameter.

**Tests.** `StoredPictureTest.diskThatTookNoWriteDoesNotCoverTheLaterPicture` and `crashOfACutOffPostCannotBeToldFromAFailedDisk` run both
histories. The design changed the expected result of the latter, which was `crashOfACutOffPostCoversTheShownPicture`, and of
`StoredPictureLagTest.lagOfARecoveringPostIncludesItsDowntime`. `revokedCoverageOutlivesARestartWithoutContact` now stops cleanly.
