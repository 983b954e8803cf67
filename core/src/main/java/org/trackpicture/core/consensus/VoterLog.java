package org.trackpicture.core.consensus;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.RecordCodec;

/**
 * Runs actions once the voter's state is durable: in the log, or while that is stalled, in a
 * snapshot in preallocated space, which a full disk can still overwrite.
 *
 * <p>Each snapshot has a number, and the log gets a mark with it after the records that it covers.
 * A log without that mark is therefore older than the snapshot.
 */
final class VoterLog {
  private record Mark(long snapshotNumber) {}

  private final Clock clock;
  private final RecordLog recordLog;
  private final ArrayDeque<Runnable> actions = new ArrayDeque<>();
  private long completedCount;

  /** Actions up to this count wait for the log's sync. */
  private long loggedCount;

  /** Actions up to this count wait for the snapshot that is being written. */
  private long snapshotCount;

  private boolean isWriting;
  private long writeStartMillis;
  private long snapshotNumber;

  VoterLog(Clock clock, RecordLog recordLog) {
    this.clock = clock;
    this.recordLog = recordLog;
  }

  /** Returns whether neither the log nor a snapshot completes writes. */
  boolean isStalled() {
    return recordLog.isStalled()
        && isWriting
        && clock.getMonotonicMillis() - writeStartMillis > TimeBase.LAG_BOUND_MILLIS;
  }

  /** Runs {@code action} once the voter's present state is durable. Actions run in order. */
  void runAfterSync(Runnable action) {
    actions.add(action);
    awaitLog();
  }

  /** {@code stateEncoder} returns records that hold the whole state, the last being the mark. */
  void runDueTasks(Supplier<List<byte[]>> stateEncoder) {
    if (isWriting && recordLog.getStorage().isVoterSnapshotSynced()) {
      isWriting = false;
      completeActions(snapshotCount);
    }
    awaitLog();
    if (!actions.isEmpty() && !isWriting && recordLog.isStalled()) {
      isWriting = true;
      writeStartMillis = clock.getMonotonicMillis();
      snapshotCount = completedCount + actions.size();
      snapshotNumber++;
      recordLog.appendRecord(encodeMark());
      recordLog.getStorage().writeVoterSnapshot(stateEncoder.get());
    }
  }

  byte[] encodeMark() {
    return RecordLog.encodeRecord(RecordType.VOTER_MARK, new Mark(snapshotNumber));
  }

  void restoreMark(ByteReader reader) {
    snapshotNumber = RecordCodec.read(reader, Mark.class).snapshotNumber();
  }

  /** Returns the stored snapshot if the restored log is older, and appends it to the log. */
  List<byte[]> recoverSnapshot() {
    List<byte[]> records = recordLog.getStorage().getStoredVoterSnapshot();
    if (records.isEmpty()) {
      return records;
    }
    ByteReader mark = new ByteReader(records.get(records.size() - 1));
    mark.readByte();
    if (RecordCodec.read(mark, Mark.class).snapshotNumber() <= snapshotNumber) {
      return List.of();
    }
    records.forEach(recordLog::appendRecord);
    return records;
  }

  private void awaitLog() {
    long count = completedCount + actions.size();
    if (count > loggedCount && !recordLog.isStalled()) {
      loggedCount = count;
      recordLog.runAfterSync(() -> completeActions(count));
    }
  }

  private void completeActions(long count) {
    while (completedCount < count) {
      completedCount++;
      actions.remove().run();
    }
  }
}
