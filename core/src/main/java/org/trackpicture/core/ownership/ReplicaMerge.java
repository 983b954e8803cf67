package org.trackpicture.core.ownership;

import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ExpiryTime;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.codec.TrackDecoder;
import org.trackpicture.core.facts.Restorations;
import org.trackpicture.core.host.Background;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.TaskQueue;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.replication.Dissemination;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;

/** Builds the first log of a new generation from this post's log and the reachable replicas. */
final class ReplicaMerge {
  private static final long TIMEOUT_MILLIS = 9_000;

  /** A radio can hold the only copy of every shard, and needs 16 s to send 60,000 tracks. */
  private static final long FORCED_TIMEOUT_MILLIS = 180_000;

  private final Clock clock;
  private final ClusterSettings settings;
  private final Membership membership;
  private final ShardMember member;
  private final TaskQueue tasks;

  /** Belongs to {@code tasks} until it is proposed. */
  private final ShardLog log = new ShardLog();

  /** The posts whose answers {@code log} includes. Belongs to {@code tasks} too. */
  private final Set<Integer> mergedIds = new TreeSet<>();

  private final Set<Integer> unansweredIds = new TreeSet<>();
  private final Set<Integer> answeredIds = new TreeSet<>();
  private final long deadlineMillis;
  private final boolean isUnanimous;
  private final Messenger messenger;
  private final Grant grant;
  private final long ownWatermark;
  private int holderId = Placement.NO_POST;
  private long baseIndex;
  private boolean hasLostAnswer;

  /**
   * A forced recovery reads every replica; a disk recovery only those ahead of its log.
   *
   * @param isUnanimous whether this is the recovery after a fence, which must lose nothing that a
   *     survivor holds. It waits for every member without a timeout. All shards recover at once, so
   *     a peer sends its state only if that is ahead of this post's replica.
   */
  ReplicaMerge(
      Clock clock,
      Background background,
      ClusterSettings settings,
      Messenger messenger,
      Membership membership,
      Dissemination dissemination,
      ShardMember member,
      Grant grant,
      Grant.Reason reason,
      boolean isUnanimous) {
    this.clock = clock;
    this.settings = settings;
    this.membership = membership;
    this.isUnanimous = isUnanimous;
    this.member = member;
    tasks = new TaskQueue(background);
    this.messenger = messenger;
    this.grant = grant;
    ownWatermark = dissemination.getWatermark(grant.shard());
    deadlineMillis =
        clock.getMonotonicMillis()
            + (reason == Grant.Reason.FORCED_RECOVERY ? FORCED_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
  }

  /**
   * Starts from the log of {@code holderId}, or else from this post's. Only posts with an index
   * above {@code baseIndex} add their states.
   */
  void startMerge(int holderId, long baseIndex) {
    this.holderId = holderId;
    this.baseIndex = baseIndex;
    if (holderId == Placement.NO_POST) {
      LogBatch ownLog = member.getStoredLog().getLog().createSnapshot();
      tasks.addComputation(() -> log.applyBatch(ownLog));
    }
    IntStream.range(0, membership.getRoster().posts().size())
        .filter(membership::isReachable)
        .forEach(unansweredIds::add);
    unansweredIds.forEach(this::sendQuery);
  }

  private void sendQuery(int postId) {
    long knownIndex =
        isUnanimous && postId != membership.getLocalPostId() ? ownWatermark : baseIndex;
    messenger.sendToMember(postId, new ReplicaQuery(grant, postId == holderId ? -1 : knownIndex));
  }

  void onAnswer(int senderId, ReplicaAnswer answer) {
    answeredIds.add(senderId);
    if (!unansweredIds.remove(senderId) || member.hasProposed()) {
      return;
    }
    if (answer.snapshot().length > 0) {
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
    Roster roster = membership.getRoster();
    return roster.countVoters(answeredIds::contains) >= roster.getQuorumSize();
  }

  private boolean lacksHolderLog() {
    return holderId != Placement.NO_POST && tasks.isIdle() && !mergedIds.contains(holderId);
  }

  /** Returns the merged log, or null until it is complete. */
  @Nullable ShardLog findMergedLog() {
    if (!isComplete() || !hasQuorumAnswered() || !tasks.isIdle() || lacksHolderLog()) {
      return null;
    }
    return log;
  }
}
