package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.TransferMessages.Base;
import org.trackpicture.core.ownership.TransferMessages.TransferBatch;
import org.trackpicture.core.ownership.TransferMessages.TransferRejection;
import org.trackpicture.core.ownership.TransferMessages.TransferStart;
import org.trackpicture.core.replication.log.LogEntry;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.track.TrackState;

/**
 * Brings other posts' stored logs of one shard to this post's. It sends the states that differ from
 * the receiver's replica, and a digest of the result. Each rejection moves the transfer to the next
 * {@link Base}: from an estimate of that replica to its reported position, and then to the whole
 * shard.
 */
final class ShardSender {
  /** A shard of this many tracks takes about two datagrams, which is faster than any question. */
  private static final int MAX_SMALL_TRACK_COUNT = 100;

  /** The log to send, which is a prefix of the sequence of {@code position}'s epoch. */
  record Source(LogPosition position, LogBatch snapshot, List<LogEntry> tail) {}

  private final class Transfer {
    private final int receiverId;

    /** The log from which an epoch starts, or null if the receiver is a candidate. */
    private final @Nullable Source epochStart;

    private final TaskQueue tasks = new TaskQueue(background);
    private long id;
    private Base base = Base.STORED_LOG;
    private @Nullable ChunkEncoder unsentChunks;
    private @Nullable TrackEncoder batchEncoder;
    private boolean hasFailed;

    private Transfer(int receiverId, @Nullable Source epochStart) {
      this.receiverId = receiverId;
      this.epochStart = epochStart;
    }

    private Source getSource() {
      return epochStart != null
          ? epochStart
          : new Source(storedLog.getPosition(), storedLog.getLog().createSnapshot(), List.of());
    }
  }

  private final Background background;
  private final ClusterSettings settings;
  private final Messenger messenger;
  private final ClusterView view;
  private final TransferPacer pacer;
  private final ReplicaEstimator estimator;
  private final StoredLog storedLog;
  private final Map<Integer, Transfer> transfersByReceiver = new TreeMap<>();
  private @Nullable Grant grant;
  private long attemptCount;
  private boolean areCopiesUrgent;

  /** Whether a standby can lack keys of this log. The owner resets it once it has resent them. */
  boolean hasOmittedKeys;

  ShardSender(
      Background background,
      ClusterSettings settings,
      Messenger messenger,
      ClusterView view,
      TransferPacer pacer,
      ReplicaEstimator estimator,
      StoredLog storedLog) {
    this.background = background;
    this.settings = settings;
    this.messenger = messenger;
    this.view = view;
    this.pacer = pacer;
    this.estimator = estimator;
    this.storedLog = storedLog;
  }

  ReplicaEstimator getEstimator() {
    return estimator;
  }

  /** Returns whether any post can follow the log. Radios take streams instead. */
  boolean hasFollowers() {
    return view.hearsFastPost();
  }

  /** Ends all transfers. */
  void onGrant(Grant newGrant) {
    grant = newGrant;
    areCopiesUrgent = false;
    List.copyOf(transfersByReceiver.keySet()).forEach(this::stopTransfer);
  }

  /** A copy for which saving does not wait leaves part of the link to the picture. */
  void setCopiesUrgent(boolean areCopiesUrgent) {
    this.areCopiesUrgent = areCopiesUrgent;
  }

  /** Returns whether the shard saves nothing until a candidate is a member. */
  boolean areCopiesUrgent() {
    return areCopiesUrgent;
  }

  /**
   * Sends {@code epochStart} to a standby, or else the stored log to a candidate.
   *
   * @param isAtEnd whether the receiver probably has exactly this log
   * @param wasStandby whether its replica is current, even if it is no follower
   */
  void startTransfer(
      int receiverId, @Nullable Source epochStart, boolean isAtEnd, boolean wasStandby) {
    // A standby that has restarted can be a candidate already.
    if (epochStart != null && transfersByReceiver.containsKey(receiverId)) {
      return;
    }
    stopTransfer(receiverId);
    Transfer transfer = new Transfer(receiverId, epochStart);
    transfersByReceiver.put(receiverId, transfer);
    Source source = transfer.getSource();
    if (!isAtEnd && source.position().epoch() > 0 && tryStartFromSharedStates(transfer, source)) {
      return;
    }
    long baseIndex = isAtEnd ? 0 : estimator.estimateIndex(receiverId, wasStandby);
    boolean isSmall = source.snapshot().states().size() <= MAX_SMALL_TRACK_COUNT;
    if (source.position().epoch() == 0 || (isSmall && !isAtEnd && baseIndex == 0)) {
      startAttempt(transfer, source, Base.EMPTY_SHARD, 0, true);
    } else {
      startAttempt(
          transfer,
          source,
          baseIndex > 0 ? Base.PRESENT_REPLICA : Base.STORED_LOG,
          baseIndex,
          false);
    }
  }

  /**
   * Two posts that have lost their satellites together have followed the log until then. Changes
   * from their common states take a fifth of the bytes, and no question.
   */
  private boolean tryStartFromSharedStates(Transfer transfer, Source source) {
    if (Objects.requireNonNull(grant).clusterVersion() < ClusterVersions.V8
        || !view.isMassTakeoverRunning()
        || !view.isDegraded(view.getLocalPostId())
        || !view.isDegraded(transfer.receiverId)) {
      return false;
    }
    long baseIndex = estimator.estimateIndexBeforeOutage();
    List<TrackState> seeds = estimator.findLiveStates(baseIndex, source.snapshot());
    if (!seeds.isEmpty()) {
      startAttempt(transfer, source, Base.EARLIER_REPLICA, baseIndex, false, seeds);
    }
    return !seeds.isEmpty();
  }

  void onRejection(int senderId, TransferRejection rejection) {
    Transfer transfer = transfersByReceiver.get(senderId);
    if (transfer == null || rejection.transferId() != transfer.id) {
      return;
    }
    if (transfer.base == Base.EMPTY_SHARD) {
      transfer.hasFailed = true;
    } else if (transfer.base == Base.REPORTED_REPLICA) {
      startAttempt(transfer, transfer.getSource(), Base.EMPTY_SHARD, 0, true);
    } else {
      long baseIndex =
          Math.max(rejection.watermark(), estimator.findSavedIndex(rejection.asOfClusterMillis()));
      startAttempt(
          transfer,
          transfer.getSource(),
          Base.REPORTED_REPLICA,
          baseIndex,
          rejection.lacksTombstones());
    }
  }

  /** Returns whether {@code receiverId} has rejected the whole shard. */
  boolean hasFailed(int receiverId) {
    return transfersByReceiver.containsKey(receiverId) && getTransfer(receiverId).hasFailed;
  }

  /** Returns whether a part of the transfer to {@code receiverId} has yet to leave this post. */
  boolean hasUnsentBytes(int receiverId) {
    return getTransfer(receiverId).unsentChunks != null
        || !getTransfer(receiverId).tasks.isIdle()
        || isLinkBusy(receiverId);
  }

  boolean isLinkBusy(int receiverId) {
    return pacer.getQueuedBytes(receiverId) > Network.MAX_DATAGRAM_BYTES;
  }

  private void startAttempt(
      Transfer transfer, Source source, Base base, long baseIndex, boolean hasAllTombstones) {
    startAttempt(transfer, source, base, baseIndex, hasAllTombstones, List.of());
  }

  private void startAttempt(
      Transfer transfer,
      Source source,
      Base base,
      long baseIndex,
      boolean hasAllTombstones,
      List<TrackState> seeds) {
    transfer.base = base;
    transfer.id = ++attemptCount;
    transfer.unsentChunks = null;
    transfer.batchEncoder = null;
    TransferStart start =
        new TransferStart(
            Objects.requireNonNull(grant),
            transfer.id,
            transfer.epochStart != null,
            source.position(),
            base,
            view.getClusterTimeMillis() + ClusterSettings.MAX_FUTURE_MILLIS,
            hasAllTombstones,
            source.tail(),
            seeds.isEmpty() ? 0 : baseIndex,
            TransferStart.computeBaseDigest(seeds));
    // It leaves at once, so that the receiver takes its replica before that has later states.
    messenger.sendToMember(transfer.receiverId, start);
    if (base != Base.STORED_LOG) {
      List<TrackState> held = estimator.getStatesUpTo(baseIndex);
      transfer.tasks.addTask(
          () -> new ChunkEncoder(start, source.snapshot(), held, seeds, settings),
          chunks -> resumeChunks(transfer, chunks));
    }
  }

  private void resumeChunks(Transfer transfer, ChunkEncoder chunks) {
    if (chunks.start.transferId() == transfer.id) {
      transfer.unsentChunks = chunks;
      sendNextChunk(transfer);
    }
  }

  void runDueTasks() {
    transfersByReceiver.values().forEach(this::sendNextChunk);
  }

  private void sendNextChunk(Transfer transfer) {
    ChunkEncoder chunks = transfer.unsentChunks;
    boolean isUrgent = transfer.epochStart != null || areCopiesUrgent;
    if (chunks == null || !pacer.canSendChunk(transfer.receiverId, isUrgent)) {
      return;
    }
    transfer.unsentChunks = null;
    // The owner logs the tables again in each epoch, so saving need not wait for them.
    int maxKeyCount = pacer.getMaxUrgentKeyCount(transfer.receiverId);
    hasOmittedKeys |= isUrgent && storedLog.getLog().getMemberState().getKeyCount() > maxKeyCount;
    transfer.tasks.addTask(
        () -> chunks.encodeChunk(/* omitsTables= */ isUrgent, maxKeyCount),
        chunk -> {
          messenger.sendToMember(transfer.receiverId, chunk);
          pacer.recordChunk(chunks.start.grant(), transfer.receiverId, chunk.getByteCount());
          if (!chunk.isLast()) {
            resumeChunks(transfer, chunks);
          }
        });
  }

  /** Sends a candidate the batch after {@code previous}, which can overtake the chunks. */
  void sendBatch(
      int receiverId,
      LogPosition previous,
      LogBatch batch,
      List<Integer> tags,
      List<Integer> gateIds) {
    Transfer transfer = getTransfer(receiverId);
    if (transfer.batchEncoder == null) {
      transfer.batchEncoder = new TrackEncoder(settings.precision());
    }
    byte[] bytes = batch.compressBatch(transfer.batchEncoder);
    messenger.sendToMember(
        receiverId,
        new TransferBatch(storedLog.getShard(), transfer.id, previous, bytes, tags, gateIds));
  }

  /** Frees the start of the epoch, which {@code standbyId} has stored. */
  void onNotice(int standbyId) {
    if (transfersByReceiver.containsKey(standbyId) && getTransfer(standbyId).epochStart != null) {
      stopTransfer(standbyId);
    }
  }

  void stopTransfer(int receiverId) {
    Transfer transfer = transfersByReceiver.remove(receiverId);
    if (transfer != null) {
      transfer.tasks.cancelSteps();
    }
  }

  private Transfer getTransfer(int receiverId) {
    return Objects.requireNonNull(transfersByReceiver.get(receiverId));
  }
}
