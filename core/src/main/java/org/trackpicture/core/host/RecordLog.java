package org.trackpicture.core.host;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.RecordCodec;

/** Typed records on top of {@link Storage}, and actions that wait until they are durable. */
public final class RecordLog {

  /** A save waits for up to two syncs at each member of a pair, within a 4.5 s deadline. */
  private static final long SLOW_SYNC_MILLIS = 750;

  /**
   * With this many waiting actions the log counts as stalled, so the post keeps no role, and the
   * producers stop. No action is discarded, because each continues the one before.
   */
  static final int ACTION_CAPACITY = 100_000;

  private record PendingAction(long sequence, Runnable action) {}

  private final Storage storage;
  private final TaskQueue appends;
  private final Clock clock;
  private final Counters.Counter overflowCounter;
  private final ArrayDeque<PendingAction> pendingActions = new ArrayDeque<>();
  private long appendedSequence;
  private long syncedSequence;
  private long lastProgressMillis;
  private long meanSyncMillis;
  private boolean isSlow;

  public RecordLog(Storage storage, Background background, Clock clock, Counters counters) {
    this.storage = storage;
    appends = new TaskQueue(background);
    this.clock = clock;
    overflowCounter = counters.getCounter("storage_backlog_overflows");
  }

  public static byte[] encodeRecord(RecordType type, Consumer<ByteWriter> bodyWriter) {
    return ByteWriter.encode(writer -> bodyWriter.accept(writer.writeEnum(type)));
  }

  /** Encodes {@code body} as tagged fields, which {@link RecordCodec#read} decodes. */
  public static byte[] encodeRecord(RecordType type, Record body) {
    return encodeRecord(type, writer -> RecordCodec.write(body, writer));
  }

  public void appendRecord(RecordType type, Record body) {
    appendRecord(encodeRecord(type, body));
  }

  public void appendRecord(RecordType type, Consumer<ByteWriter> bodyWriter) {
    appendRecord(encodeRecord(type, bodyWriter));
  }

  public void appendRecord(byte[] record) {
    countRecord();
    appends.addAction(() -> storage.appendRecord(record));
  }

  /**
   * Appends a record that {@code encoding} creates in the background. Later records wait for it.
   */
  public void appendLargeRecord(Supplier<byte[]> encoding) {
    countRecord();
    appends.addTask(encoding, storage::appendRecord);
  }

  /** Returns whether the storage lacks appended records, which a checkpoint must not precede. */
  public boolean isEncoding() {
    return !appends.isIdle();
  }

  /** Returns the storage for what it keeps apart from the records, such as its ids. */
  public Storage getStorage() {
    return storage;
  }

  private void countRecord() {
    if (syncedSequence == appendedSequence) {
      lastProgressMillis = clock.getMonotonicMillis();
    }
    appendedSequence++;
  }

  /** Runs {@code action} once every record appended so far is durable. Actions run in order. */
  public void runAfterSync(Runnable action) {
    if (syncedSequence == appendedSequence && pendingActions.isEmpty()) {
      action.run();
    } else {
      overflowCounter.add(isFull() ? 1 : 0);
      pendingActions.add(new PendingAction(appendedSequence, action));
    }
  }

  public void onSynced(long sequence) {
    long nowMillis = clock.getMonotonicMillis();
    // The limit on a sample keeps one pause of the process from marking the disk as slow.
    long syncMillis = Math.min(nowMillis - lastProgressMillis, 2 * SLOW_SYNC_MILLIS);
    // A slow disk with a few fast syncs must not recover, because its roles would return.
    meanSyncMillis += (syncMillis - meanSyncMillis) / (isSlow ? 8 : 4);
    isSlow = meanSyncMillis > (isSlow ? SLOW_SYNC_MILLIS / 3 : SLOW_SYNC_MILLIS);
    syncedSequence = Math.max(syncedSequence, sequence);
    lastProgressMillis = nowMillis;
    while (!pendingActions.isEmpty() && pendingActions.getFirst().sequence() <= syncedSequence) {
      pendingActions.removeFirst().action().run();
    }
  }

  /** Returns whether the disk's syncs take too long for an owner or a standby. */
  public boolean isSlow() {
    return isSlow;
  }

  /** Keeps measuring a slow disk, to which a post without roles rarely writes. */
  public void probeSlowDisk() {
    if (isSlow
        && syncedSequence == appendedSequence
        && clock.getMonotonicMillis() - lastProgressMillis >= TimeBase.LAG_BOUND_MILLIS) {
      appendRecord(RecordType.DISK_PROBE, writer -> {});
    }
  }

  private boolean isFull() {
    return pendingActions.size() >= ACTION_CAPACITY;
  }

  /** Returns for how long the pending sync has made no progress, or 0. */
  public long getSyncWaitMillis() {
    return syncedSequence < appendedSequence ? clock.getMonotonicMillis() - lastProgressMillis : 0;
  }

  public boolean isStalled() {
    // A sync that takes longer marks the disk as stalled, and the post sheds its roles.
    return isFull() || getSyncWaitMillis() > TimeBase.LAG_BOUND_MILLIS;
  }
}
