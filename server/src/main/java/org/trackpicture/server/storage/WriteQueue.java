package org.trackpicture.server.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Clock;

/**
 * The bounded queue from the protocol thread to the log thread, and the checkpoint schedule.
 *
 * <p>After an overflow or a failed write, the log has a gap. The queue then discards records and
 * requests a checkpoint, which holds their effects: the <em>rewrite</em>. No record after the gap
 * counts as synced before the rewrite is durable.
 */
final class WriteQueue {
  private static final long CHECKPOINT_INTERVAL_MILLIS = 30_000;
  // Keeps posts that started together from writing their checkpoints together.
  private static final long CHECKPOINT_JITTER_MILLIS = 5_000;
  private static final long MAX_DEFERRAL_MILLIS = 2 * CHECKPOINT_INTERVAL_MILLIS;
  private static final long MIN_LOG_BYTES_PER_CHECKPOINT = 16L << 20;
  private static final long REWRITE_RETRY_MILLIS = 1_000;
  private static final long STALL_MILLIS = 1_000;
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** Work for the log thread. */
  sealed interface Task {}

  /** Records for one frame and one fsync. */
  record Batch(List<byte[]> records, long firstSequence) implements Task {}

  /** A checkpoint that replaces the records up to {@code lastSequence}. */
  record Checkpoint(List<Supplier<byte[]>> records, long lastSequence, boolean isRewrite)
      implements Task {}

  private final Clock clock;
  private final long capacityBytes;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private long lastSequence;
  private long queuedBytes;
  private long discardedRecordCount;
  private long bytesSinceCheckpoint;
  private long checkpointThresholdBytes = MIN_LOG_BYTES_PER_CHECKPOINT;
  private long checkpointDueMillis;
  private long latestDueMillis;
  private long taskStartMillis = Long.MAX_VALUE;
  private int activeCheckpointCount;
  private boolean discarding;
  private boolean closed;

  WriteQueue(Clock clock, long capacityBytes) {
    this.clock = clock;
    this.capacityBytes = capacityBytes;
    scheduleCheckpoint();
  }

  synchronized long addRecord(byte[] record) {
    lastSequence++;
    if (!discarding && queuedBytes >= capacityBytes) {
      discarding = true;
      checkpointDueMillis = 0;
    }
    if (discarding) {
      discardedRecordCount++;
      return lastSequence;
    }
    if (tasks.peekLast() instanceof Batch batch) {
      batch.records().add(record);
    } else {
      tasks.add(new Batch(new ArrayList<>(List.of(record)), lastSequence));
      notifyAll();
    }
    queuedBytes += record.length + RECORD_OVERHEAD_BYTES;
    bytesSinceCheckpoint += record.length;
    return lastSequence;
  }

  synchronized boolean isCheckpointDue() {
    if (activeCheckpointCount > 0) {
      return false;
    }
    boolean intervalElapsed = clock.getMonotonicMillis() >= checkpointDueMillis;
    return discarding
        ? intervalElapsed && tasks.isEmpty()
        : intervalElapsed || bytesSinceCheckpoint >= checkpointThresholdBytes;
  }

  /** A checkpoint that is already due has begun, and a rewrite must not wait. */
  synchronized void deferCheckpoint() {
    long nowMillis = clock.getMonotonicMillis();
    if (!discarding && nowMillis < checkpointDueMillis) {
      checkpointDueMillis =
          Math.max(
              checkpointDueMillis, Math.min(nowMillis + CHECKPOINT_JITTER_MILLIS, latestDueMillis));
    }
  }

  synchronized void addCheckpoint(List<Supplier<byte[]>> records) {
    tasks.add(new Checkpoint(List.copyOf(records), lastSequence, discarding));
    discarding = false;
    activeCheckpointCount++;
    bytesSinceCheckpoint = 0;
    scheduleCheckpoint();
    notifyAll();
  }

  /** Blocks until there is a task. Returns null once the queue is closed and empty. */
  synchronized @Nullable Task takeTask() throws InterruptedException {
    while (tasks.isEmpty() && !closed) {
      wait();
    }
    Task task = tasks.poll();
    taskStartMillis = task == null ? Long.MAX_VALUE : clock.getMonotonicMillis();
    if (task instanceof Batch batch) {
      batch.records().forEach(record -> queuedBytes -= record.length + RECORD_OVERHEAD_BYTES);
    }
    return task;
  }

  /** Returns whether the present task has run for longer than {@link #STALL_MILLIS}. */
  synchronized boolean isStalled() {
    return clock.getMonotonicMillis() - STALL_MILLIS > taskStartMillis;
  }

  /** Ends the present task. Returns false if it has stalled, and later records are unwritten. */
  synchronized boolean finishTask() {
    boolean hasDelayedRecords = isStalled() && (discarding || !tasks.isEmpty());
    taskStartMillis = Long.MAX_VALUE;
    return !hasDelayedRecords;
  }

  /** Must follow each checkpoint from {@link #takeTask}; {@code sizeBytes} is 0 if it failed. */
  synchronized void finishCheckpoint(long sizeBytes) {
    activeCheckpointCount--;
    // Checkpoints that are due by size then add at most a quarter to the bytes written.
    checkpointThresholdBytes = Math.max(MIN_LOG_BYTES_PER_CHECKPOINT, 4 * sizeBytes);
  }

  /** Discards everything queued, because the log lacks the failed task's records. */
  synchronized void discardAfterFailure() {
    for (Task task : tasks) {
      if (task instanceof Batch batch) {
        discardedRecordCount += batch.records().size();
      } else {
        activeCheckpointCount--;
      }
    }
    tasks.clear();
    queuedBytes = 0;
    discarding = true;
    checkpointDueMillis = clock.getMonotonicMillis() + REWRITE_RETRY_MILLIS;
  }

  synchronized long getDiscardedRecordCount() {
    return discardedRecordCount;
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private void scheduleCheckpoint() {
    long jitterMillis =
        ThreadLocalRandom.current().nextLong(-CHECKPOINT_JITTER_MILLIS, CHECKPOINT_JITTER_MILLIS);
    checkpointDueMillis = clock.getMonotonicMillis() + CHECKPOINT_INTERVAL_MILLIS + jitterMillis;
    latestDueMillis = checkpointDueMillis + MAX_DEFERRAL_MILLIS;
  }
}
