# The lag of the stored picture was understated (N18)

**Found by** the independent test of reads.

**How it showed.** A post that had been down for 20 s stated a lag of 2 s. The last status of its `allow_stale` stream
said connected.

**Cause.** The lag counted from the start of the process, and followed the replica, not the stored picture. The stream
got the live status before it ended.

**Fix.** The log holds the picture's as-of time in a `StoredCoverage` record, and a recovering post states its lag from
it. Older data uses its newest observation. The stream ends without a further status.

**Rejected.** Storing the time while the picture is idle would make an idle post write to its disk.

**Test.** `StoredPictureTest`, `StoredPictureLagTest` and `ReadStatusApiTest`.

**Cost.** One new record type in data format 3. After a crash the stated lag can be about 15 s too high, or more if the
picture had been idle.
