package org.trackpicture.core.ownership;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.facts.LegacyTracks;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.host.RecordType;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.ByteReader;

/**
 * The durable {@link ShardLog} of one shard, if this post holds one, and the epoch that it is of.
 */
final class StoredLog {
  private final int shard;
  private final RecordLog recordLog;
  private final Clock clock;
  private ShardLog log = new ShardLog();
  private RecentUpdates recentUpdates;
  private int epoch;
  private boolean isProposedCopy;

  StoredLog(int shard, RecordLog recordLog, Clock clock) {
    this.clock = clock;
    recentUpdates = new RecentUpdates(clock.getMonotonicMillis());
    this.shard = shard;
    this.recordLog = recordLog;
  }

  ShardLog getLog() {
    return log;
  }

  /**
   * Returns the last epoch that this post started as owner or installed as standby, or 0 without a
   * log. The log holds every update that was saved in an earlier epoch.
   */
  int getEpoch() {
    return epoch;
  }

  RecentUpdates getRecentUpdates() {
    return recentUpdates;
  }

  boolean isStored(ShardLog other) {
    return epoch > 0 && other.equals(log);
  }

  void replaceLog(int newEpoch, ShardLog newLog) {
    if (!isStored(newLog)) {
      recentUpdates = new RecentUpdates(clock.getMonotonicMillis());
    }
    epoch = newEpoch;
    isProposedCopy = false;
    log = newLog;
    recordLog.appendLargeRecord(getSnapshotRecord());
  }

  /** Starts {@code newEpoch} with the log that is stored already. */
  void continueLog(int newEpoch) {
    epoch = newEpoch;
    isProposedCopy = false;
    recordLog.appendRecord(
        RecordType.LOG_EPOCH, writer -> writer.writeUnsigned(shard).writeUnsigned(newEpoch));
  }

  /** Stores the copy that came with the proposal of {@code newEpoch}, which was never installed. */
  void adoptProposedCopy(int newEpoch, ShardLog copy) {
    replaceLog(newEpoch, copy);
    isProposedCopy = true;
  }

  /**
   * Returns the epoch whose sequence the log is a prefix of, or 0 if it can end before that epoch's
   * start.
   */
  int getSequenceEpoch() {
    return isProposedCopy ? 0 : epoch;
  }

  /** Stores {@code batch}, which the caller has applied to the log. */
  void storeBatch(LogBatch batch, List<TrackState> replacedStates, List<Integer> tags) {
    recentUpdates.addBatch(batch, replacedStates, tags, clock.getMonotonicMillis());
    recordLog.appendRecord(
        RecordType.LOG_BATCH, writer -> batch.writeTo(writer.writeUnsigned(shard)));
  }

  void deleteLog() {
    if (epoch > 0) {
      recordLog.appendRecord(RecordType.LOG_DELETION, writer -> writer.writeUnsigned(shard));
      clearLog();
    }
  }

  Supplier<byte[]> getSnapshotRecord() {
    LogBatch snapshot = log.createSnapshot();
    int snapshotEpoch = epoch;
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
    switch (type) {
      case LOG_SNAPSHOT -> {
        epoch = reader.readUnsignedInt();
        log = ShardLog.fromSnapshot(LogBatch.readFrom(reader));
      }
      case LOG_EPOCH -> epoch = reader.readUnsignedInt();
      case LOG_BATCH -> log.applyBatch(LogBatch.readFrom(reader)).forEach(onReplaced);
      case LEGACY_LOG_SNAPSHOT -> {
        epoch = reader.readUnsignedInt();
        log = ShardLog.fromSnapshot(LegacyTracks.readBatch(reader, settings));
      }
      case LEGACY_LOG_BATCH ->
          log.applyBatch(LegacyTracks.readBatch(reader, settings)).forEach(onReplaced);
      case LOG_DELETION -> clearLog();
      default -> throw new IllegalArgumentException("type " + type + " is not a log record");
    }
  }

  private void clearLog() {
    epoch = 0;
    log = new ShardLog();
  }
}
