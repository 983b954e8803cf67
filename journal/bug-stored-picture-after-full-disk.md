# After a full disk, the stored picture moved tracks back

**Found by** the independent test of the fixes to reads.

**How it showed.** A post ran with a full disk and restarted while cut off. It then served by default a picture older
than the one it had shown.

**Cause.** The fix of K32 revoked the coverage with a record, which a full disk cannot take.

**Fix.** A failed write deletes the empty file `last-write-succeeded`. Without that file, the next process revokes the
coverage.

**Test.** `FileStorageTest` and `StoredPictureTest`.

**Cost.** One more file in the data directory. A [later fix](bug-stored-picture-after-blocked-sync.md) covers a disk that blocks.
