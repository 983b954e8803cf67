package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.Install;
import org.trackpicture.core.ownership.ShardMessages.ProposedLog;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.replication.log.LogWriter;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.Precision;

/**
 * What the owner of one epoch sends to its standby: the shard as of the proposal, while the vote
 * runs; the changes since then, once the grant is decided; and then each new batch.
 */
final class StandbyStream {
  private record EpochStart(LogWriter writer, LogEntry entry) {}

  private final Grant proposal;
  private final int logEpoch;
  private final Precision precision;
  private final LogReplication logs;
  private final SnapshotSender sender;

  /** Holds the first batches until the writer exists. */
  private final TaskQueue encodingTasks;

  private @Nullable LogWriter writer;
  private boolean isStandbyDetached;

  /**
   * {@code logEpoch} is the epoch whose sequence {@code log} is a prefix of, or 0 if there is none.
   */
  StandbyStream(
      Background background,
      Precision precision,
      LogReplication logs,
      SnapshotSender sender,
      Grant proposal,
      ShardLog log,
      int logEpoch) {
    this.logEpoch =
        Generations.getGeneration(log.getIndex()) == proposal.generation() ? logEpoch : 0;
    this.precision = precision;
    this.logs = logs;
    this.sender = sender;
    this.proposal = proposal;
    encodingTasks = new TaskQueue(background);
    sender.sendSnapshot(
        log.createSnapshot().withoutTables(),
        this.logEpoch,
        part -> new ProposedLog(proposal, part));
  }

  /** Completes the standby's copy of {@code log}. Call it once, after the proposal has won. */
  void sendInstall(ShardLog log) {
    LogBatch snapshot = log.createSnapshot().withoutTables();
    encodingTasks.addTask(
        () -> createEpochStart(snapshot),
        start -> {
          writer = start.writer();
          if (logEpoch > 0) {
            logs.addEntries(proposal.shard(), List.of(start.entry()));
            sender.sendTail(start.entry().end());
          }
          sender.sendSnapshot(snapshot, logEpoch, part -> new Install(proposal, part));
        });
  }

  private EpochStart createEpochStart(LogBatch snapshot) {
    LogPosition start = new LogPosition(proposal.epoch(), snapshot.index());
    LogWriter newWriter =
        new LogWriter(precision, start, snapshot.versionFloor(), snapshot.states());
    return new EpochStart(newWriter, newWriter.createEpochStart(logEpoch));
  }

  void onRejection(int senderId, int epoch) {
    if (epoch == proposal.epoch() && senderId == proposal.standby().postId()) {
      sender.onRejection();
    }
  }

  void onInstalled() {
    sender.releaseSnapshots();
  }

  /** Sends the standby none of the batches that follow this call. */
  void detachStandby() {
    encodingTasks.addAction(() -> isStandbyDetached = true);
  }

  /** Ends the transfer, because the proposal has lost or its epoch has ended. */
  void stopSending() {
    sender.stopSending();
  }

  void sendBatch(LogBatch batch, List<Integer> tags) {
    encodingTasks.addAction(() -> encodeBatch(batch, tags));
  }

  private void encodeBatch(LogBatch batch, List<Integer> tags) {
    List<LogEntry> entries =
        logs.appendEntries(
            proposal,
            Objects.requireNonNull(writer)
                .encodeBatch(batch.index(), batch.versionFloor(), batch.states()));
    if (!isStandbyDetached) {
      sender.sendMessage(
          new Append(proposal.shard(), entries, batch.records(), batch.collectedIds(), tags));
    }
  }
}
