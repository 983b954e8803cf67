package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.RecordLog;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.Append;
import org.trackpicture.core.ownership.ShardMessages.Install;
import org.trackpicture.core.ownership.ShardMessages.LogTail;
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
  private final Grant proposal;
  private final int logEpoch;
  private final Precision precision;
  private final LogReplication logs;
  private final BatchQueue batches;
  private final TrackEncoder encoder;
  private @Nullable LogBatch proposedSnapshot;
  private @Nullable LogWriter writer;
  private boolean isStandbyDetached;

  /**
   * {@code logEpoch} is the epoch whose sequence {@code log} is a prefix of, or 0 if there is none.
   */
  StandbyStream(
      ClusterSettings settings,
      Messenger messenger,
      RecordLog recordLog,
      LogReplication logs,
      Grant proposal,
      ShardLog log,
      int logEpoch) {
    this.logEpoch =
        Generations.getGeneration(log.getIndex()) == proposal.generation() ? logEpoch : 0;
    precision = settings.precision();
    this.logs = logs;
    this.proposal = proposal;
    // The standby publishes what it receives, so nothing leaves before it is on this disk.
    batches =
        new BatchQueue(
            (standbyId, message) ->
                recordLog.runAfterSync(() -> messenger.sendToMember(standbyId, message)));
    encoder = new TrackEncoder(settings.precision());
    proposedSnapshot = log.createSnapshot();
    batches.addSnapshot(
        proposal.standby().postId(),
        proposedSnapshot,
        encoder,
        chunk -> new ProposedLog(proposal, chunk));
  }

  /** Completes the standby's copy of {@code log}. Call it once, after the proposal has won. */
  void sendInstall(ShardLog log) {
    LogPosition start = new LogPosition(proposal.epoch(), log.getIndex());
    writer = new LogWriter(precision, start, log.getVersionFloor(), log.getTracks());
    if (logEpoch > 0) {
      logs.addEntries(proposal.shard(), List.of(writer.createEpochStart(logEpoch)));
      batches.addMessage(
          proposal.standby().postId(),
          new LogTail(proposal.shard(), logs.getTail(proposal.shard(), start)));
    }
    batches.addSnapshot(
        proposal.standby().postId(),
        log.createBatchSince(Objects.requireNonNull(proposedSnapshot)),
        encoder,
        chunk -> new Install(proposal, chunk));
    proposedSnapshot = null;
  }

  void detachStandby() {
    isStandbyDetached = true;
  }

  void sendBatch(LogBatch batch, List<Integer> tags) {
    List<LogEntry> entries =
        logs.appendEntries(
            proposal,
            Objects.requireNonNull(writer)
                .encodeBatch(batch.index(), batch.versionFloor(), batch.states()));
    if (!isStandbyDetached) {
      batches.addMessage(
          proposal.standby().postId(),
          new Append(proposal.shard(), entries, batch.operations(), batch.collectedIds(), tags));
    }
  }

  void runDueTasks() {
    batches.sendBatches();
  }
}
