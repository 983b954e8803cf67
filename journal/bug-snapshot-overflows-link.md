# A snapshot of over 32 MiB would reset its session at every attempt

**Found by.** A code review. It was not reproduced: a simulation with 50,000 alerts of 1 KiB was stopped after 400 s
without a result.

**Cause.** `SnapshotSender` queued chunks as fast as it encoded them, and `PeerLink` resets a session whose queue
exceeds 32 MiB.

**Fix.** The next chunk is encoded only while the peer's log channel has less than 8 MiB queued.

**Test.** `SnapshotBackpressureTest`.

**Cost.** None below that size.
