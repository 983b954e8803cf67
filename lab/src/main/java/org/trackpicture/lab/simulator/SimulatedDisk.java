package org.trackpicture.lab.simulator;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Storage;

/** A disk with group sync and background checkpoints. A crash can lose any unsynced suffix. */
final class SimulatedDisk {
  static final int NORMAL_LATENCY_MILLIS = 5;
  private static final int STALL_RETRY_MILLIS = 100;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int recordsPerCheckpoint;
  private List<byte[]> records = new ArrayList<>();
  private int maxLatencyMillis = NORMAL_LATENCY_MILLIS;
  private boolean isStalled;
  private boolean isFull;
  private List<byte[]> voterSnapshot = List.of();
  private long storageId;
  private long logId;
  private int maxGeneration;

  private boolean isCheckpointRequested;
  private @Nullable OpenLog openLog;

  SimulatedDisk(Scheduler scheduler, RandomGenerator random, int recordsPerCheckpoint) {
    this.scheduler = scheduler;
    this.random = random;
    this.recordsPerCheckpoint = recordsPerCheckpoint;
  }

  void setMaxLatencyMillis(int maxLatencyMillis) {
    this.maxLatencyMillis = maxLatencyMillis;
  }

  /** Blocks every write. */
  void setStalled(boolean isStalled) {
    this.isStalled = isStalled;
    isFull = false;
  }

  /** Blocks every write but those to preallocated space. */
  void setFull(boolean isFull) {
    isStalled = isFull;
    this.isFull = isFull;
  }

  void requestCheckpoint() {
    isCheckpointRequested = true;
  }

  /** Returns the records that would survive any crash. */
  List<byte[]> copyDurableRecords() {
    return List.copyOf(
        records.subList(0, records.size() - (openLog == null ? 0 : openLog.getUnsyncedCount())));
  }

  /** Replaces the contents of a closed disk. */
  void restoreRecords(List<byte[]> restoredRecords) {
    records = new ArrayList<>(restoredRecords);
    voterSnapshot = List.of();
  }

  /** Restores a copy of the data directory. The position outside it reveals an old copy. */
  void restoreFileCopy(List<byte[]> restoredRecords) {
    logId -= restoredRecords.equals(records) ? 0 : 1;
    restoreBundleCopy(restoredRecords);
  }

  /** Restores a copy of all files, which a post can tell from the original, unlike a disk image. */
  void restoreBundleCopy(List<byte[]> restoredRecords) {
    restoreRecords(restoredRecords);
    storageId++;
  }

  /** Replaces a closed disk with that of a new machine. */
  void clearAllFiles() {
    restoreBundleCopy(List.of());
    logId = 0;
    maxGeneration = 0;
  }

  Storage openStorage(LongConsumer onSynced, BiConsumer<byte[], Boolean> onRecord) {
    openLog = new OpenLog(onSynced, onRecord);
    return openLog;
  }

  /** Closes the disk and discards a random number of its unsynced records. */
  void simulateCrash() {
    if (openLog != null) {
      int unsyncedCount = openLog.getUnsyncedCount();
      int lostCount =
          isFull || random.nextBoolean() ? unsyncedCount : random.nextInt(unsyncedCount + 1);
      records.subList(records.size() - lostCount, records.size()).clear();
      // The next process syncs the log that it recovers.
      while (openLog.unsyncedRecords.size() > lostCount) {
        openLog.onRecord.accept(openLog.unsyncedRecords.remove(), true);
      }
      openLog = null;
    }
  }

  private final class OpenLog implements Storage {
    private final LongConsumer onSynced;
    private final BiConsumer<byte[], Boolean> onRecord;
    private final Deque<byte[]> unsyncedRecords = new ArrayDeque<>();
    private long appendedSequence;
    private long syncedSequence;
    private long checkpointSequence;
    private boolean isSyncing;
    private boolean isCheckpointing;
    private boolean isSnapshotSynced;

    OpenLog(LongConsumer onSynced, BiConsumer<byte[], Boolean> onRecord) {
      this.onRecord = onRecord;
      this.onSynced = onSynced;
    }

    int getUnsyncedCount() {
      return (int) (appendedSequence - Math.max(syncedSequence, checkpointSequence));
    }

    @Override
    public long appendRecord(byte[] record) {
      records.add(record);
      unsyncedRecords.add(record);
      onRecord.accept(record, false);
      appendedSequence++;
      startSync();
      return appendedSequence;
    }

    private void startSync() {
      if (isSyncing || syncedSequence == appendedSequence) return;
      isSyncing = true;
      long sequence = appendedSequence;
      completeAfterMillis(
          random.nextInt(maxLatencyMillis + 1),
          () -> {
            isSyncing = false;
            for (; syncedSequence < sequence; syncedSequence++)
              onRecord.accept(unsyncedRecords.remove(), true);
            startSync();
            onSynced.accept(sequence);
          });
    }

    @Override
    public void writeVoterSnapshot(List<byte[]> snapshot) {
      isSnapshotSynced = false;
      scheduler.scheduleAfterMillis(
          isStalled && !isFull ? STALL_RETRY_MILLIS : maxLatencyMillis,
          () -> {
            if (openLog != this) return;
            if (isStalled && !isFull) {
              writeVoterSnapshot(snapshot);
            } else {
              voterSnapshot = snapshot;
              isSnapshotSynced = true;
            }
          });
    }

    @Override
    public boolean isVoterSnapshotSynced() {
      return isSnapshotSynced;
    }

    @Override
    public List<byte[]> getStoredVoterSnapshot() {
      return voterSnapshot;
    }

    @Override
    public long getStorageId() {
      return storageId;
    }

    @Override
    public long getLogId() {
      return logId;
    }

    @Override
    public void recordGeneration(int generation) {
      maxGeneration = Math.max(maxGeneration, generation);
    }

    @Override
    public int getMaxGeneration() {
      return maxGeneration;
    }

    @Override
    public boolean isCheckpointDue() {
      return !isCheckpointing
          && (isCheckpointRequested
              || appendedSequence - checkpointSequence >= recordsPerCheckpoint);
    }

    /** Calls the suppliers only at completion, which exposes any that reads mutable data. */
    @Override
    public void writeCheckpoint(List<Supplier<byte[]>> suppliers) {
      if (isCheckpointing)
        throw new IllegalStateException(
            "writeCheckpoint was called while a checkpoint is being written");
      isCheckpointing = true;
      isCheckpointRequested = false;
      long sequence = appendedSequence;
      int replacedCount = records.size();
      completeAfterMillis(
          random.nextInt(200) + (long) maxLatencyMillis,
          () -> {
            records.subList(0, replacedCount).clear();
            records.addAll(0, suppliers.stream().map(Supplier::get).toList());
            checkpointSequence = sequence;
            isCheckpointing = false;
          });
    }

    private void completeAfterMillis(long delayMillis, Runnable completion) {
      scheduler.scheduleAfterMillis(
          delayMillis,
          () -> {
            if (openLog != this) return;
            if (isStalled) completeAfterMillis(STALL_RETRY_MILLIS, completion);
            else completion.run();
          });
    }
  }
}
