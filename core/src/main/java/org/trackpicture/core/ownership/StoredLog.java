package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * The durable {@link ShardLog} of one shard, if this post holds one, and the epoch that it is of.
 */
final class StoredLog {
  interface BatchListener {
    void onBatchStored(LogPosition previous, LogBatch batch, List<Integer> tags);
  }

  private final int shard;
  private final RecordLog recordLog;
  private final Clock clock;
  private ShardLog log = new ShardLog();
  private RecentUpdates recentUpdates;

  private LogPosition position = LogPosition.NONE;
  private BatchListener batchListener = (previous, batch, tags) -> {};

  StoredLog(int shard, RecordLog recordLog, Clock clock) {
    this.clock = clock;
    recentUpdates = new RecentUpdates(clock.getMonotonicMillis());
    this.shard = shard;
    this.recordLog = recordLog;
  }

  int getShard() {
    return shard;
  }

  /** Runs {@code action} once the log is durable up to its present position. */
  void runAfterSync(Runnable action) {
    recordLog.runAfterSync(action);
  }

  ShardLog getLog() {
    return log;
  }

  /**
   * Returns the end of the last stored batch, synced or not, or {@link LogPosition#NONE} without a
   * log. The log is a prefix of that epoch's sequence, and includes that epoch's start.
   */
  LogPosition getPosition() {
    return position;
  }

  void setBatchListener(BatchListener batchListener) {
    this.batchListener = batchListener;
  }

  RecentUpdates getRecentUpdates() {
    return recentUpdates;
  }

  void storeIfHigher(int logEpoch, ShardLog newLog) {
    if (logEpoch > 0 && new LogPosition(logEpoch, newLog.getIndex()).isAfter(position)) {
      replaceLog(logEpoch, newLog);
    }
  }

  void replaceLog(int newEpoch, ShardLog newLog) {
    recentUpdates = new RecentUpdates(clock.getMonotonicMillis());
    position = new LogPosition(newEpoch, newLog.getIndex());
    log = newLog;
    recordLog.appendLargeRecord(getSnapshotRecord());
  }

  /** Starts {@code newEpoch} with the log that is stored already. */
  void continueLog(int newEpoch) {
    position = new LogPosition(newEpoch, log.getIndex());
    recordLog.appendRecord(
        RecordType.LOG_EPOCH, writer -> writer.writeUnsigned(shard).writeUnsigned(newEpoch));
  }

  /** Stores {@code batch}, which the caller has applied to the log. */
  void storeBatch(LogBatch batch, List<TrackState> replacedStates, List<Integer> tags) {
    recentUpdates.addBatch(batch, replacedStates, tags, clock.getMonotonicMillis());
    recordLog.appendRecord(
        RecordType.LOG_BATCH,
        writer -> batch.writeChanges(replacedStates, writer.writeUnsigned(shard)));
    LogPosition previous = position;
    position = new LogPosition(previous.epoch(), batch.index());
    batchListener.onBatchStored(previous, batch, tags);
  }

  void deleteLog() {
    if (position.epoch() > 0) {
      recordLog.appendRecord(RecordType.LOG_DELETION, writer -> writer.writeUnsigned(shard));
      clearLog();
    }
  }

  Supplier<byte[]> getSnapshotRecord() {
    LogBatch snapshot = log.createSnapshot();
    int snapshotEpoch = position.epoch();
    return () ->
        RecordLog.encodeRecord(
            RecordType.LOG_SNAPSHOT,
            writer -> snapshot.writeTo(writer.writeUnsigned(shard).writeUnsigned(snapshotEpoch)));
  }

  /** Applies a stored record whose type and shard have been read. */
  void restoreRecord(
      RecordType type,
      ByteReader reader,
      ClusterSettings settings,
      Consumer<TrackState> onReplaced) {
    int epoch = position.epoch();
    switch (type) {
      case LOG_SNAPSHOT -> {
        epoch = reader.readUnsignedInt();
        log = ShardLog.fromSnapshot(LogBatch.readFrom(reader));
      }
      case LOG_EPOCH -> epoch = reader.readUnsignedInt();
      case LOG_BATCH -> log.applyBatch(LogBatch.readChanges(reader, log)).forEach(onReplaced);
      case LEGACY_LOG_SNAPSHOT -> {
        epoch = reader.readUnsignedInt();
        log = ShardLog.fromSnapshot(LegacyTracks.readBatch(reader, settings));
      }
      case LEGACY_LOG_BATCH ->
          log.applyBatch(LegacyTracks.readBatch(reader, settings)).forEach(onReplaced);
      case LOG_DELETION -> {
        clearLog();
        epoch = 0;
      }
      default -> throw new IllegalArgumentException("type " + type + " is not a log record");
    }
    position = new LogPosition(epoch, log.getIndex());
  }

  private void clearLog() {
    position = LogPosition.NONE;
    log = new ShardLog();
  }
}
