# K5: a corrupt last log frame looks like a torn write

- **Found by:** the [storage notes](storage.md) state it as a limit.
- **Symptom:** A post discards a synced last frame that was damaged later, and only logs a warning.
- **Cause:** Only a later frame proves that a frame was synced.
- **Still open:** Proving it for the last frame takes a second sync before every acknowledgement. One such disk is an
  old disk, which the protocol tolerates. An update is lost only if both members of a pair restart with that damage and
  no other post holds it.
- **Tests:** `FileStorageTest.corruptionOfTheLastSyncedFrameIsDetected` is expected to fail.
