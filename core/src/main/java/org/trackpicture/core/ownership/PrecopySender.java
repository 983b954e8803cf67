package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.PrecopyMessages.Acknowledgement;
import org.trackpicture.core.ownership.PrecopyMessages.Chunk;
import org.trackpicture.core.ownership.PrecopyMessages.Round;
import org.trackpicture.core.replication.log.LogReplication;
import org.trackpicture.core.track.Precision;

/**
 * Copies this post's shards to the targets of planned moves, while the present pairs keep saving.
 * Only a target that does not follow the logs needs that. The first round sends the whole shard,
 * and each later one the changes since the last. The move starts when few changes remain.
 */
final class PrecopySender {
  /** A transfer starts again if it has sent no chunk for this long. */
  static final long TIMEOUT_MILLIS = 30_000;

  /** The plan no longer has a move that was not requested for this long. */
  private static final long REQUEST_TIMEOUT_MILLIS = 10_000;

  /** A shard of this many tracks takes about two datagrams. */
  private static final int MAX_DIRECT_TRACK_COUNT = 100;

  /** The changes that are left for the move take at most about a second of the link. */
  private static final int REMAINING_CHANGES_PER_KBPS = 8;

  /** The rest of the link carries the picture. */
  private static final double LINK_FRACTION = 0.5;

  /** A post that drains is about to stop, and the shards that it still holds then stall. */
  private static final double DRAIN_LINK_FRACTION = 0.8;

  /** A snapshot that the receiver holds, with the encoder that the next chunks need. */
  record Base(Round round, LogBatch snapshot, TrackEncoder encoder) {}

  private static final class Transfer {
    private final Grant grant;
    private final int receiverId;
    private final Base base;
    private final boolean isFirstRound;
    private SnapshotSender.@Nullable ChunkSeries unsentChunks;
    private boolean isSent;
    private boolean isAcknowledged;
    private long requestedAtMillis;

    /** When the last chunk has left at the permitted rate. */
    private long sentAtMillis;

    private Transfer(Grant grant, int receiverId, Base base, boolean isFirstRound, long nowMillis) {
      this.grant = grant;
      this.receiverId = receiverId;
      this.base = base;
      this.isFirstRound = isFirstRound;
      requestedAtMillis = nowMillis;
      sentAtMillis = nowMillis;
    }
  }

  private final Clock clock;
  private final Background background;
  private final Precision precision;
  private final Links links;
  private final Messenger messenger;
  private final Membership membership;
  private final LogReplication logs;
  private final Map<Integer, Transfer> transfersByShard = new HashMap<>();
  private long roundCount;
  private long nextChunkMillis = Long.MIN_VALUE;

  PrecopySender(
      Clock clock,
      Background background,
      Precision precision,
      Links links,
      Messenger messenger,
      Membership membership,
      LogReplication logs) {
    this.clock = clock;
    this.background = background;
    this.precision = precision;
    this.links = links;
    this.messenger = messenger;
    this.membership = membership;
    this.logs = logs;
    messenger.registerHandler(
        MessageType.PRECOPY_ACKNOWLEDGEMENT, Acknowledgement::readFrom, this::onAcknowledgement);
    messenger.subscribeToSessionResets(
        peerId -> transfersByShard.values().removeIf(transfer -> transfer.receiverId == peerId));
  }

  boolean needsPrecopy(ShardLog log, int receiverId) {
    return !logs.isFollower(receiverId) && log.getTracks().size() > MAX_DIRECT_TRACK_COUNT;
  }

  /**
   * Starts or continues the copy of {@code log}, which this post owns under {@code grant}. Returns
   * whether the move to {@code receiverId} can start now.
   */
  boolean prepareMove(Grant grant, ShardLog log, int receiverId) {
    if (!needsPrecopy(log, receiverId)) {
      return true;
    }
    Transfer transfer = findTransfer(grant.shard(), grant.epoch(), receiverId);
    if (transfer != null) {
      transfer.requestedAtMillis = clock.getMonotonicMillis();
      if (!transfer.isAcknowledged) {
        return false;
      }
      long changeCount =
          Math.min(log.getTracks().size(), log.getIndex() - transfer.base.snapshot().index());
      if (changeCount <= REMAINING_CHANGES_PER_KBPS * getPathKbps(receiverId)) {
        return true;
      }
    }
    // Shards that shared the link would all accumulate changes for longer.
    if (transfersByShard.values().stream().allMatch(other -> other.isSent)) {
      startRound(grant, log.createSnapshot(), receiverId, transfer == null ? null : transfer.base);
    }
    return false;
  }

  /** Ends the copy of {@code shard} in {@code epoch}, and returns what the receiver holds of it. */
  @Nullable Base takeBase(int shard, int epoch, int receiverId) {
    Transfer transfer = findTransfer(shard, epoch, receiverId);
    transfersByShard.remove(shard);
    return transfer != null && transfer.isAcknowledged ? transfer.base : null;
  }

  /** Continues the copy of the shard whose newest grant is {@code grant}. */
  void runDueTasks(Grant grant) {
    Transfer transfer = transfersByShard.get(grant.shard());
    if (transfer == null) {
      return;
    }
    long nowMillis = clock.getMonotonicMillis();
    SnapshotSender.ChunkSeries series = transfer.unsentChunks;
    if (transfer.grant.epoch() != grant.epoch()
        || nowMillis - transfer.requestedAtMillis > REQUEST_TIMEOUT_MILLIS
        || nowMillis - transfer.sentAtMillis > TIMEOUT_MILLIS) {
      transfersByShard.remove(grant.shard());
    } else if (series != null
        && nowMillis >= nextChunkMillis
        && membership.isAvailable(transfer.receiverId)
        && links.getQueuedBytes(transfer.receiverId, Channel.REQUEST)
            <= Network.MAX_DATAGRAM_BYTES) {
      transfer.unsentChunks = null;
      new TaskQueue(background)
          .addTask(series::encodeChunk, chunk -> sendChunk(transfer, series, chunk));
    }
  }

  private void startRound(Grant grant, LogBatch snapshot, int receiverId, @Nullable Base previous) {
    TrackEncoder encoder = previous == null ? new TrackEncoder(precision) : previous.encoder();
    Base base = new Base(new Round(grant.epoch(), ++roundCount), snapshot, encoder);
    Transfer transfer =
        new Transfer(grant, receiverId, base, previous == null, clock.getMonotonicMillis());
    transfersByShard.put(grant.shard(), transfer);
    new TaskQueue(background)
        .addTask(
            () ->
                new SnapshotSender.ChunkSeries(
                    previous == null ? snapshot : snapshot.subtractSnapshot(previous.snapshot()),
                    encoder),
            series -> transfer.unsentChunks = series);
  }

  private void sendChunk(
      Transfer transfer, SnapshotSender.ChunkSeries series, SnapshotChunk chunk) {
    int shard = transfer.grant.shard();
    if (!transfer.equals(transfersByShard.get(shard))) {
      return;
    }
    messenger.sendToMember(
        transfer.receiverId, new Chunk(shard, transfer.base.round(), transfer.isFirstRound, chunk));
    transfer.isSent = chunk.index() + 1 == chunk.count();
    transfer.unsentChunks = transfer.isSent ? null : series;

    boolean isUrgent =
        transfer.isFirstRound
            && (membership.isDraining(transfer.grant.owner().postId())
                || membership.isDraining(transfer.grant.standby().postId()));
    double rateKbps =
        (isUrgent ? DRAIN_LINK_FRACTION : LINK_FRACTION) * getPathKbps(transfer.receiverId);
    nextChunkMillis =
        clock.getMonotonicMillis() + (long) (Byte.SIZE * chunk.batch().length / rateKbps);
    transfer.sentAtMillis = nextChunkMillis;
  }

  private void onAcknowledgement(int senderId, Acknowledgement message) {
    Transfer transfer = findTransfer(message.shard(), message.round().epoch(), senderId);
    if (transfer != null && transfer.base.round().equals(message.round())) {
      transfer.isAcknowledged = true;
    }
  }

  private @Nullable Transfer findTransfer(int shard, int epoch, int receiverId) {
    Transfer transfer = transfersByShard.get(shard);
    return transfer != null && transfer.grant.epoch() == epoch && transfer.receiverId == receiverId
        ? transfer
        : null;
  }

  private long getPathKbps(int receiverId) {
    return Math.max(
        1,
        Math.min(
            membership.getLinkKbps(receiverId),
            membership.getLinkKbps(membership.getLocalPostId())));
  }
}
