package org.trackpicture.core.host;

import java.util.List;
import java.util.function.Supplier;

/**
 * An ordered log of opaque records. No method blocks. After a crash the host recovers the latest
 * durable checkpoint and a prefix of the later records that includes every synced one.
 */
public interface Storage {
  /**
   * Queues {@code record} and returns its sequence number, which counts from 1 in each process. The
   * host calls {@code Post.onSynced} once the record and all earlier ones are durable.
   */
  long appendRecord(byte[] record);

  /** Returns whether the host requests a checkpoint. False while one is being written. */
  boolean isCheckpointDue();

  /**
   * Atomically replaces all records appended so far with {@code records}. The suppliers read only
   * immutable data, so the host can call them on another thread.
   */
  void writeCheckpoint(List<Supplier<byte[]>> records);

  /**
   * Starts to replace the voter's snapshot, which is in preallocated space outside the log. The
   * previous one must be synced.
   */
  default void writeVoterSnapshot(List<byte[]> records) {}

  default boolean isVoterSnapshotSynced() {
    return false;
  }

  /** Returns the last snapshot that an earlier process has written, or no records. */
  default List<byte[]> getStoredVoterSnapshot() {
    return List.of();
  }

  /**
   * Returns a number that stays the same across restarts, and differs for a copy of the records.
   */
  default long getStorageId() {
    return 0;
  }

  /**
   * Returns a number that a copy of the records keeps, and that changes to a negative one when the
   * host finds that records are missing which it had synced.
   */
  default long getLogId() {
    return 0;
  }

  /** Notes a shard's {@code generation} apart from the records, so that it outlasts a restore. */
  default void recordGeneration(int generation) {}

  /** Returns the highest argument of {@link #recordGeneration} that the host remembers. */
  default int getMaxGeneration() {
    return 0;
  }

  /** Returns whether an earlier process may have continued after a failed or lost write. */
  default boolean hadWriteFailure() {
    return false;
  }
}
