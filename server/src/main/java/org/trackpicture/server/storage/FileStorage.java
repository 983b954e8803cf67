package org.trackpicture.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Storage;
import org.trackpicture.core.wire.Hashes;
import org.trackpicture.server.config.ErrorMessages;
import org.trackpicture.server.storage.StateFiles.Recovery;
import org.trackpicture.server.storage.WriteQueue.Batch;
import org.trackpicture.server.storage.WriteQueue.Checkpoint;
import org.trackpicture.server.storage.WriteQueue.Task;
import org.trackpicture.server.task.TaskErrors;

/**
 * {@link Storage} on a disk. One thread appends to the log with group fsync; a second one writes
 * checkpoints. A log file is never used again after a failed write or fsync, because the kernel may
 * have dropped its dirty pages: {@link WriteQueue} describes the rewrite.
 */
public final class FileStorage implements Storage, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileStorage.class);
  private static final long QUEUE_CAPACITY_BYTES = 64L << 20;
  // Limits the CPU time that fsync costs on a fast disk; see journal/storage.md.
  private static final long MIN_SYNC_INTERVAL_NANOS = 10_000_000;
  private static final long MAX_SYNC_INTERVAL_NANOS = 14_000_000;
  private static final int STALL_CHECK_INTERVAL_MILLIS = 250;
  private static final long CLOSE_TIMEOUT_MILLIS = 5_000;

  /** An open storage, and the records that it held. */
  public record Opened(FileStorage storage, List<byte[]> storedRecords) {}

  private final DataDirectory directory;
  private final StateFiles files;
  private final WriteQueue queue;
  private final boolean quarantined;
  private final long storageId;
  private final WriteMarker writeMarker;
  private final RollbackDetector rollbackDetector;
  private final VoterFiles voterFiles;
  private final List<FrameFormat.FrameLocation> recoveredLastFrames;
  private final Thread logThread = new Thread(this::runLogThread, "storage-log");
  private final ExecutorService checkpointExecutor =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "storage-checkpoint"));
  private final ScheduledExecutorService stallExecutor =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("storage-stall", true));
  private final AtomicLong syncCount = new AtomicLong();
  private final AtomicLong syncNanos = new AtomicLong();
  private final AtomicLong checkpointCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile long syncedSequence;
  private volatile long batchStartNanos;
  private volatile boolean isPausing;
  // Only the log thread uses these.
  private FrameWriter logFile;
  private boolean failing;

  private FileStorage(
      DataDirectory directory,
      StateFiles files,
      Recovery recovery,
      WriteQueue queue,
      boolean quarantined,
      long storageId,
      WriteMarker writeMarker,
      RollbackDetector rollbackDetector,
      VoterFiles voterFiles) {
    this.voterFiles = voterFiles;
    this.rollbackDetector = rollbackDetector;
    this.writeMarker = writeMarker;
    this.storageId = storageId;
    this.directory = directory;
    this.files = files;
    logFile = recovery.logFile();
    recoveredLastFrames = recovery.lastFrames();
    this.queue = queue;
    this.quarantined = quarantined;
  }

  /**
   * Recovers the stored records. Corrupt state is moved aside, and the storage then starts empty.
   *
   * @param positionCopyFile a file outside {@code directory}; see {@link RollbackDetector}
   */
  public static Opened openStorage(DataDirectory directory, Path positionCopyFile, Clock clock)
      throws IOException {
    return openStorage(
        directory,
        positionCopyFile,
        new WriteQueue(clock, QUEUE_CAPACITY_BYTES),
        FileSyncer.FDATASYNC);
  }

  /** Opens a storage that never syncs, for data that is discarded with the process. */
  public static Opened openVolatileStorage(
      DataDirectory directory, Path positionCopyFile, Clock clock) throws IOException {
    return openStorage(
        directory, positionCopyFile, new WriteQueue(clock, QUEUE_CAPACITY_BYTES), channel -> {});
  }

  static Opened openStorage(
      DataDirectory directory, Path positionCopyFile, WriteQueue queue, FileSyncer syncer)
      throws IOException {
    StateFiles files = new StateFiles(directory.getStateDirectory(), syncer);
    directory.createStateDirectory();
    Recovery recovery;
    boolean quarantined = directory.hasQuarantinedState();
    try {
      recovery = files.recoverRecords();
    } catch (CorruptStateException exception) {
      Path target = directory.quarantineState();
      LOGGER.error(
          "the stored state is corrupt ({}); moved it to {} and starting as from an empty disk",
          exception.getMessage(),
          target);
      directory.createStateDirectory();
      recovery = new Recovery(List.of(), files.openLogFile(0, 0), List.of());
      quarantined = true;
    }
    // The device number is left out, because it can change at a reboot.
    long inodeNumber = (Long) Files.getAttribute(directory.getStateDirectory(), "unix:ino");
    RollbackDetector rollbackDetector =
        new RollbackDetector(directory.getStateDirectory(), positionCopyFile, recovery, syncer);
    if (rollbackDetector.isRolledBack()) {
      LOGGER.error(
          "{} lacks records that this post has synced: it is an old copy, or the end of its log is"
              + " damaged; its shards need another member's disk, force-recover or admin restore",
          directory.getStateDirectory());
      new WriteMarker(directory, positionCopyFile).recordWrite(false);
    }
    FileStorage storage =
        new FileStorage(
            directory,
            files,
            recovery,
            queue,
            quarantined,
            Hashes.combineHashes(inodeNumber, rollbackDetector.getLogId()),
            new WriteMarker(directory, positionCopyFile),
            rollbackDetector,
            new VoterFiles(directory.getStateDirectory(), rollbackDetector.getLogId(), syncer));
    storage.logThread.setDaemon(true);
    storage.logThread.start();
    TaskErrors.schedulePeriodicTask(
        storage.stallExecutor,
        STALL_CHECK_INTERVAL_MILLIS,
        STALL_CHECK_INTERVAL_MILLIS,
        () -> storage.writeMarker.recordStall(queue));
    return new Opened(storage, recovery.records());
  }

  @Override
  public long appendRecord(byte[] record) {
    return queue.addRecord(record);
  }

  @Override
  public void writeVoterSnapshot(List<byte[]> records) {
    voterFiles.writeSnapshot(records);
  }

  @Override
  public boolean isVoterSnapshotSynced() {
    return voterFiles.isSynced();
  }

  @Override
  public List<byte[]> getStoredVoterSnapshot() {
    return voterFiles.getStoredRecords();
  }

  @Override
  public long getStorageId() {
    return storageId;
  }

  @Override
  public long getLogId() {
    return rollbackDetector.getLogId();
  }

  @Override
  public void recordGeneration(int generation) {
    rollbackDetector.recordGeneration(generation);
  }

  @Override
  public int getMaxGeneration() {
    return rollbackDetector.getMaxGeneration();
  }

  @Override
  public boolean hadWriteFailure() {
    return writeMarker.wasMissing();
  }

  @Override
  public boolean isCheckpointDue() {
    return queue.isCheckpointDue();
  }

  @Override
  public void writeCheckpoint(List<Supplier<byte[]>> records) {
    queue.addCheckpoint(records);
  }

  /** Call it after a burst of records. A sync that starts then delays them least. */
  public void endPauseIfDue() {
    if (isPausing && System.nanoTime() - batchStartNanos >= MIN_SYNC_INTERVAL_NANOS) {
      LockSupport.unpark(logThread);
    }
  }

  /** Postpones a checkpoint that is due only by its interval. */
  public void deferCheckpoint() {
    queue.deferCheckpoint();
  }

  /** Returns the sequence number up to which every record is durable. */
  public long getSyncedSequence() {
    return syncedSequence;
  }

  /** Returns monotonic event counts by snake-case name. */
  public Map<String, Long> getCounters() {
    return Map.of(
        "storage_syncs", syncCount.get(),
        "storage_sync_microseconds", TimeUnit.NANOSECONDS.toMicros(syncNanos.get()),
        "storage_checkpoints", checkpointCount.get(),
        "storage_write_failures", failureCount.get(),
        "storage_discarded_records", queue.getDiscardedRecordCount(),
        "storage_rollbacks", rollbackDetector.isRolledBack() ? 1L : 0L,
        "storage_quarantines", quarantined ? 1L : 0L);
  }

  private void runLogThread() {
    try {
      syncRecoveredLog();
    } catch (IOException exception) {
      discardAfterFailure(exception);
    }
    try {
      for (Task task = queue.takeTask(); task != null; task = queue.takeTask()) {
        runTask(task);
      }
      logFile.close();
      rollbackDetector.closePositionFile();
    } catch (InterruptedException | IOException exception) {
      throw new IllegalStateException("the log thread failed", exception);
    } finally {
      checkpointExecutor.shutdown();
    }
  }

  private void runTask(Task task) {
    try {
      if (task instanceof Batch batch) {
        writeBatch(batch);
      } else if (task instanceof Checkpoint checkpoint) {
        if (checkpoint.isRewrite()) {
          rewriteLog(checkpoint);
        } else {
          rotateLogFile(checkpoint);
        }
      }
    } catch (IOException exception) {
      if (task instanceof Checkpoint) {
        queue.finishCheckpoint(0);
      }
      discardAfterFailure(exception);
    }
  }

  private void discardAfterFailure(IOException exception) {
    if (!failing) {
      LOGGER.error(
          "cannot write to the data directory: {}; nothing is synced until the disk recovers",
          ErrorMessages.describeError(exception));
    }
    failing = true;
    writeMarker.recordWrite(false);
    queue.discardAfterFailure();
    failureCount.incrementAndGet();
  }

  /** No frame may follow the recovered log before that and its log id are durable. */
  private void syncRecoveredLog() throws IOException {
    directory.finishMigration();
    for (FrameFormat.FrameLocation frame : recoveredLastFrames) {
      files.rewriteFrame(frame);
    }
    rollbackDetector.storePosition(logFile);
  }

  private void writeBatch(Batch batch) throws IOException {
    long startNanos = System.nanoTime();
    logFile.writeFrame(batch.records());
    logFile.preallocateSpace();
    logFile.syncFrames();
    rollbackDetector.storePosition(logFile);
    long elapsedNanos = System.nanoTime() - startNanos;
    writeMarker.recordWrite(queue.finishTask());
    syncCount.incrementAndGet();
    syncNanos.addAndGet(elapsedNanos);
    syncedSequence = batch.firstSequence() + batch.records().size() - 1;
    batchStartNanos = startNanos;
    isPausing = true;
    LockSupport.parkNanos(MAX_SYNC_INTERVAL_NANOS - elapsedNanos);
    isPausing = false;
  }

  /** Continues in a new log file at once; the checkpoint is written in the background. */
  private void rotateLogFile(Checkpoint checkpoint) throws IOException {
    logFile.writeFrame(List.of());
    logFile.syncFrames();
    logFile.close();
    logFile = files.openLogFile(logFile.getFileNumber() + 1, 0);
    writeMarker.recordWrite(queue.finishTask());
    long number = logFile.getFileNumber();
    checkpointExecutor.execute(
        () -> {
          long sizeBytes = 0;
          try {
            sizeBytes = files.writeCheckpoint(number, checkpoint.records());
            checkpointCount.incrementAndGet();
          } catch (IOException exception) {
            failureCount.incrementAndGet();
            LOGGER.warn(
                "cannot write checkpoint {}: {}; keeping the log",
                number,
                ErrorMessages.describeError(exception));
          }
          queue.finishCheckpoint(sizeBytes);
        });
  }

  /** The new log file stays empty until the checkpoint is durable, so a crash leaves a prefix. */
  private void rewriteLog(Checkpoint checkpoint) throws IOException {
    directory.finishMigration();
    // A background checkpoint uses the same temporary file.
    CompletableFuture.runAsync(() -> {}, checkpointExecutor).join();
    logFile.close();
    FrameWriter nextLogFile = files.openLogFile(logFile.getFileNumber() + 1, 0);
    long sizeBytes;
    try {
      sizeBytes = files.writeCheckpoint(nextLogFile.getFileNumber(), checkpoint.records());
    } catch (IOException exception) {
      nextLogFile.close();
      throw exception;
    }
    logFile = nextLogFile;
    rollbackDetector.storePosition(logFile);
    queue.finishCheckpoint(sizeBytes);
    failing = false;
    writeMarker.recordWrite(queue.finishTask());
    checkpointCount.incrementAndGet();
    LOGGER.info(
        "the disk has recovered: checkpoint {} replaces the unwritten records",
        logFile.getFileNumber());
    syncedSequence = checkpoint.lastSequence();
  }

  /** Finishes the queued writes, unless the disk blocks for longer than a few seconds. */
  @Override
  public void close() {
    queue.close();
    try {
      logThread.join(CLOSE_TIMEOUT_MILLIS);
      if (logThread.isAlive()
          || !checkpointExecutor.awaitTermination(CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)) {
        LOGGER.warn("the disk did not finish the queued writes within {} ms", CLOSE_TIMEOUT_MILLIS);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    stallExecutor.shutdown();
    voterFiles.close();
    rollbackDetector.close();
  }
}
