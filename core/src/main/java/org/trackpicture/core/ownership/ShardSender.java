package org.trackpicture.core.ownership;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.codec.SnapshotParts;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.TransferMessages.Base;
import org.trackpicture.core.ownership.TransferMessages.TransferBatch;
import org.trackpicture.core.ownership.TransferMessages.TransferChunk;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.ownership.TransferMessages.TransferStart;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.track.TrackState;

/**
 * Brings one post's stored log to this post's. It sends the states that differ from the receiver's
 * replica, and a digest of the result. Each rejection moves the transfer to the next {@link Base}:
 * from an estimate of that replica to its reported position, and then to the whole shard.
 */
final class ShardSender {
  /** A shard of this many tracks takes about two datagrams, which is faster than any question. */
  private static final int MAX_SMALL_TRACK_COUNT = 100;

  /** The log to send, which is a prefix of the sequence of {@code position}'s epoch. */
  record Source(LogPosition position, LogBatch snapshot, List<LogEntry> tail) {}

  /** The chunks of one attempt. It belongs to the background while a chunk is encoded. */
  private static final class Chunks {
    private final TransferStart start;
    private final LogBatch changes;
    private final SnapshotParts parts;
    private final TrackEncoder encoder;
    private final long digest;

    private Chunks(
        TransferStart start, LogBatch snapshot, List<TrackState> held, ClusterSettings settings) {
      this.start = start;
      Set<TrackState> heldStates = new HashSet<>(held);
      changes = snapshot;
      parts =
          new SnapshotParts(
              snapshot.states().stream()
                  .filter(
                      state ->
                          start.replacesTombstone(state, settings) || !heldStates.contains(state))
                  .toList(),
              1);
      encoder = new TrackEncoder(settings.precision());
      digest = TransferChunk.computeDigest(snapshot.states());
    }

    private TransferChunk encodeChunk(boolean omitsTables) {
      List<TrackState> states = parts.takePart();
      boolean isLast = parts.getRemainingCount() == 0;
      LogBatch batch =
          new LogBatch(
              changes.index(),
              changes.versionFloor(),
              states,
              isLast ? (omitsTables ? changes.withoutTables() : changes).records() : List.of(),
              List.of());
      return new TransferChunk(
          start.grant().shard(),
          start.transferId(),
          batch.compressBatch(encoder),
          isLast,
          isLast ? digest : 0);
    }
  }

  private final ClusterSettings settings;
  private final Messenger messenger;
  private final ClusterView view;
  private final TransferPacer pacer;
  private final ReplicaEstimator estimator;
  private final TaskQueue tasks;
  private final Grant grant;
  private final int receiverId;
  private final boolean startsEpoch;
  private final Supplier<Source> sourceSupplier;
  private long transferId;
  private Base base = Base.STORED_LOG;
  private @Nullable Chunks unsentChunks;
  private @Nullable TrackEncoder batchEncoder;
  private boolean isUrgent = true;
  private boolean hasFailed;

  /** Each attempt takes its log from {@code sourceSupplier}. */
  ShardSender(
      Background background,
      ClusterSettings settings,
      Messenger messenger,
      ClusterView view,
      TransferPacer pacer,
      ReplicaEstimator estimator,
      Grant grant,
      int receiverId,
      boolean startsEpoch,
      Supplier<Source> sourceSupplier) {
    this.settings = settings;
    this.messenger = messenger;
    this.view = view;
    this.pacer = pacer;
    this.estimator = estimator;
    this.grant = grant;
    this.receiverId = receiverId;
    this.startsEpoch = startsEpoch;
    this.sourceSupplier = sourceSupplier;
    tasks = new TaskQueue(background);
  }

  /** A transfer for which saving does not wait leaves part of the link to the picture. */
  void setUrgent(boolean isUrgent) {
    this.isUrgent = isUrgent;
  }

  /**
   * Makes the first attempt.
   *
   * @param isAtEnd whether the receiver probably has exactly this log
   * @param hasCurrentReplica whether its replica follows the log, so that it can be estimated
   */
  void startTransfer(boolean isAtEnd, boolean hasCurrentReplica) {
    Source source = sourceSupplier.get();
    long baseIndex = hasCurrentReplica ? estimator.estimateFollowerIndex() : 0;
    if (source.position().epoch() == 0) {
      startAttempt(source, Base.EMPTY_SHARD, 0, true);
    } else if (isAtEnd) {
      startAttempt(source, Base.STORED_LOG, 0, false);
    } else if (source.snapshot().states().size() <= MAX_SMALL_TRACK_COUNT && baseIndex == 0) {
      startAttempt(source, Base.EMPTY_SHARD, 0, true);
    } else {
      startAttempt(
          source, baseIndex > 0 ? Base.PRESENT_REPLICA : Base.STORED_LOG, baseIndex, false);
    }
  }

  void onRejection(TransferRejection rejection) {
    if (rejection.transferId() != transferId) {
      return;
    }
    if (base == Base.EMPTY_SHARD) {
      hasFailed = true;
    } else if (base == Base.REPORTED_REPLICA) {
      startAttempt(sourceSupplier.get(), Base.EMPTY_SHARD, 0, true);
    } else {
      startAttempt(
          sourceSupplier.get(),
          Base.REPORTED_REPLICA,
          Math.max(rejection.watermark(), estimator.findSavedIndex(rejection.asOfClusterMillis())),
          rejection.lacksTombstones());
    }
  }

  /** Returns whether the receiver has rejected the whole shard. */
  boolean hasFailed() {
    return hasFailed;
  }

  boolean hasUnsentChunks() {
    return unsentChunks != null || !tasks.isIdle();
  }

  private void startAttempt(Source source, Base newBase, long baseIndex, boolean hasAllTombstones) {
    base = newBase;
    transferId = pacer.takeTransferId();
    unsentChunks = null;
    batchEncoder = null;
    TransferStart start =
        new TransferStart(
            grant,
            transferId,
            startsEpoch,
            source.position(),
            base,
            view.getClusterTimeMillis() + ClusterSettings.MAX_FUTURE_MILLIS,
            hasAllTombstones,
            source.tail());
    // It leaves at once, so that the receiver takes its replica before that has later states.
    messenger.sendToMember(receiverId, start);
    if (base != Base.STORED_LOG) {
      List<TrackState> held = estimator.getStatesUpTo(baseIndex);
      tasks.addTask(() -> new Chunks(start, source.snapshot(), held, settings), this::resumeChunks);
    }
  }

  private void resumeChunks(Chunks chunks) {
    if (chunks.start.transferId() == transferId) {
      unsentChunks = chunks;
      runDueTasks();
    }
  }

  void runDueTasks() {
    Chunks chunks = unsentChunks;
    if (chunks == null || !pacer.canSendChunk(receiverId, isUrgent)) {
      return;
    }
    unsentChunks = null;
    // The owner logs the tables again in each epoch, so saving need not wait for them.
    boolean omitsTables = isUrgent;
    tasks.addTask(
        () -> chunks.encodeChunk(omitsTables),
        chunk -> {
          messenger.sendToMember(receiverId, chunk);
          pacer.recordChunk(grant, receiverId, chunk.batch().length);
          if (!chunk.isLast()) {
            resumeChunks(chunks);
          }
        });
  }

  /** Sends a candidate the batch after {@code previous}, which can overtake the chunks. */
  void sendBatch(LogPosition previous, LogBatch batch, List<Integer> tags, int gateId) {
    if (batchEncoder == null) {
      batchEncoder = new TrackEncoder(settings.precision());
    }
    messenger.sendToMember(
        receiverId,
        new TransferBatch(
            grant.shard(), transferId, previous, batch.compressBatch(batchEncoder), tags, gateId));
  }

  void stopSending() {
    unsentChunks = null;
    tasks.cancelSteps();
  }
}
