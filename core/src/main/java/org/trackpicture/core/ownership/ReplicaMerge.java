package org.trackpicture.core.ownership;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.codec.TrackEncoder;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.facts.ShardRecord;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.Generations;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Both ends of the exchange that builds a new generation's log from one log and the reachable
 * replicas.
 */
final class ReplicaMerge {
  private static final long TIMEOUT_MILLIS = 9_000;

  /** A radio can hold the only copy of every shard, and needs 16 s to send 60,000 tracks. */
  private static final long FORCED_TIMEOUT_MILLIS = 180_000;

  private final Clock clock;
  private final ClusterSettings settings;
  private final Membership membership;
  private final TaskQueue tasks;

  /** Belongs to {@code tasks} until it is proposed. */
  private final ShardLog log = new ShardLog();

  /** The posts whose answers {@code log} includes. Belongs to {@code tasks} too. */
  private final Set<Integer> mergedIds = new TreeSet<>();

  private final Set<Integer> unansweredIds = new TreeSet<>();
  private final Set<Integer> answeredIds = new TreeSet<>();
  private final Messenger messenger;
  private final Dissemination dissemination;
  private final Grant grant;
  private int holderId = Placement.NO_POST;
  private long baseIndex;
  private long ownWatermark;
  private long deadlineMillis;
  private boolean isUnanimous;
  private boolean hasLostAnswer;

  ReplicaMerge(
      Clock clock,
      Background background,
      ClusterSettings settings,
      Messenger messenger,
      Membership membership,
      Dissemination dissemination,
      Grant grant) {
    this.clock = clock;
    this.settings = settings;
    this.messenger = messenger;
    this.membership = membership;
    this.dissemination = dissemination;
    this.grant = grant;
    tasks = new TaskQueue(background);
  }

  /**
   * Starts from the log of {@code holderId}, or else from {@code ownLog}.
   *
   * @param baseIndex only posts with a higher index add their states; -1 in a forced recovery
   * @param isUnanimous whether this is the recovery after a fence, which must lose nothing that a
   *     survivor holds. It waits for every member without a timeout. All shards recover at once, so
   *     a peer that is not ahead of this post's replica sends only its hidden facts.
   */
  void startMerge(ShardLog ownLog, int holderId, long baseIndex, boolean isUnanimous) {
    this.holderId = holderId;
    this.baseIndex = baseIndex;
    this.isUnanimous = isUnanimous;
    ownWatermark = dissemination.getWatermark(grant.shard());
    deadlineMillis =
        clock.getMonotonicMillis() + (baseIndex < 0 ? FORCED_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    if (holderId == Placement.NO_POST) {
      LogBatch snapshot = ownLog.createSnapshot();
      tasks.addComputation(() -> log.applyBatch(snapshot));
    }
    membership.getRoster().selectMembers(membership::isReachable).stream()
        .forEach(unansweredIds::add);
    unansweredIds.forEach(this::sendQuery);
  }

  private void sendQuery(int postId) {
    long knownIndex =
        isUnanimous && postId != membership.getLocalPostId()
            ? dissemination.getWatermark(grant.shard())
            : baseIndex;
    messenger.sendToMember(postId, new ReplicaQuery(grant, postId == holderId ? -1 : knownIndex));
  }

  /** Answers the merge of another post. */
  void answerQuery(int senderId, ReplicaQuery query, ShardLog storedLog) {
    int shard = grant.shard();
    // A deposed owner's log can end in unsaved updates, and a recovery from disks has a better one.
    ShardLog ownLog = query.knownIndex() < 0 || grant.isFence() ? storedLog : new ShardLog();
    Consumer<byte[]> sender =
        bytes -> messenger.sendToMember(senderId, new ReplicaAnswer(shard, grant.epoch(), bytes));
    long watermark = dissemination.getWatermark(shard);
    LogBatch ownSnapshot = ownLog.createSnapshot();
    // The collected ids keep an old replica from reviving tracks. Only a fence has time for them.
    boolean sendsTables = grant.isFence() && !membership.hasRadioEnd(senderId);
    if (Math.max(watermark, ownLog.getIndex()) <= query.knownIndex()) {
      // All shards would wait for a radio's records. It resubmits its hidden facts afterwards.
      if (ownSnapshot.records().isEmpty() || membership.hasRadioEnd(senderId)) {
        sender.accept(new byte[0]);
      } else {
        // The asker's index can be that of a replica, which has no records.
        tasks.addTask(() -> encodeAnswer(selectHiddenFacts(ownSnapshot), sendsTables), sender);
      }
      return;
    }
    LogBatch replica =
        new LogBatch(
            watermark,
            dissemination.getShardReplica(shard).getVersionFloor(),
            dissemination.getTracks(shard),
            List.of(),
            List.of());
    tasks.addTask(
        () -> {
          log.applyBatch(replica);
          // An expired state must reach the receiver too, which can hold an older one of that
          // track.
          log.mergeSnapshot(ownSnapshot, state -> false);
          return encodeAnswer(log.createSnapshot(), sendsTables);
        },
        sender);
  }

  private byte[] encodeAnswer(LogBatch snapshot, boolean sendsTables) {
    return (sendsTables ? snapshot : snapshot.withoutTables())
        .compressBatch(new TrackEncoder(settings.precision()));
  }

  /** Returns {@code snapshot} without the tracks that have no hidden facts. */
  private static LogBatch selectHiddenFacts(LogBatch snapshot) {
    Set<String> trackIds =
        snapshot.records().stream()
            .filter(ShardRecord.HiddenFacts.class::isInstance)
            .map(record -> ((ShardRecord.HiddenFacts) record).trackId())
            .collect(Collectors.toSet());
    return new LogBatch(
        snapshot.index(),
        snapshot.versionFloor(),
        snapshot.states().stream().filter(state -> trackIds.contains(state.id())).toList(),
        snapshot.records(),
        List.of());
  }

  void onAnswer(int senderId, ReplicaAnswer answer) {
    answeredIds.add(senderId);
    if (unansweredIds.remove(senderId) && answer.snapshot().length > 0) {
      ExpiryTime expiryTime = membership.getExpiryTime();
      tasks.addComputation(() -> mergeAnswer(senderId, answer, expiryTime));
    }
  }

  /** A malformed answer counts as an empty one. */
  private void mergeAnswer(int senderId, ReplicaAnswer answer, ExpiryTime expiryTime) {
    try {
      log.mergeSnapshot(
          LogBatch.decompressBatch(answer.snapshot(), new TrackDecoder(settings.precision())),
          state -> senderId != holderId && isObsolete(state, expiryTime.getMillis(state)));
      mergedIds.add(senderId);
    } catch (MalformedDataException exception) {
      // The other answers still apply.
    }
  }

  /** A tombstone holds the amendments that apply if its track returns. */
  private boolean isObsolete(TrackState state, long clusterTimeMillis) {
    return Restorations.haveAllVersionsExpired(state, settings, clusterTimeMillis)
        && (!state.dropped() || settings.isPastRetention(state, clusterTimeMillis));
  }

  void onSessionReset(int peerId) {
    hasLostAnswer |= unansweredIds.contains(peerId);
    if (!isUnanimous && unansweredIds.contains(peerId)) {
      sendQuery(peerId);
    }
  }

  boolean hasFailed() {
    return isComplete()
        ? !hasQuorumAnswered() || lacksHolderLog()
        : isUnanimous
            && (hasLostAnswer || !unansweredIds.stream().allMatch(membership::isReachable));
  }

  private boolean isComplete() {
    return isUnanimous
        ? unansweredIds.isEmpty()
        : clock.getMonotonicMillis() >= deadlineMillis
            || unansweredIds.stream().noneMatch(membership::isReachable);
  }

  /** A post that is cut off takes some time to notice it, so only answers prove its contact. */
  private boolean hasQuorumAnswered() {
    return membership.getRoster().isQuorum(answeredIds::contains);
  }

  private boolean lacksHolderLog() {
    return holderId != Placement.NO_POST && tasks.isIdle() && !mergedIds.contains(holderId);
  }

  /**
   * Returns an index up to which the complete log has every saved version, or 0. A log's own index
   * can count unsaved ones, and a later generation's states have replaced this post's.
   */
  long getCompleteIndex() {
    return mergedIds.contains(membership.getLocalPostId())
            && Generations.getGeneration(ownWatermark) == Generations.getGeneration(log.getIndex())
        ? ownWatermark
        : 0;
  }

  /** Returns the merged log, or null until it is complete. */
  @Nullable ShardLog findMergedLog() {
    return isComplete() && !hasFailed() && tasks.isIdle() ? log : null;
  }
}
