# A restarted post trusted a frame whose sync had failed

- **Found by:** a review of the storage code. It was not reproduced on a failing device.
- **Symptom:** A post that restarts after a failed fsync reads the frame from the page cache, and appends behind it. After
  a later power loss the log has a hole, so the whole state is moved aside with everything that was synced since.
- **Cause:** Linux marks the pages clean after the failure, so the sync at the start wrote nothing.
- **Fix:** Before its first append, the log thread writes the last frame of each recovered log file again and syncs it.
  No other frame can be unsynced. If that fails, a checkpoint replaces the log, as after any failed write.
- **Test:** `FileStorageTest.frameOfAFailedSyncIsWrittenAgainBeforeALaterFrame`, for a batch and for an end marker.
- **Cost:** One or two more syncs at a start.
