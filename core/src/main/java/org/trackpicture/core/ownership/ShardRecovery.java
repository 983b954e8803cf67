package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.consensus.Consensus;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.LogQuery;
import org.trackpicture.core.ownership.ShardMessages.LogSummary;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.replication.log.LogPosition;
import org.trackpicture.core.track.Generations;

/**
 * Finds the log for a new generation when no member of a grant can continue: from the disks of
 * restarted members, on an administrator's command, or after a fence.
 *
 * <p>A forced recovery promises no earlier update, so its grant names standbys that lack the log. A
 * member that loses the owner before it has that log repeats the recovery.
 */
final class ShardRecovery {
  private static final long QUERY_INTERVAL_MILLIS = 1_000;

  private final Clock clock;
  private final Messenger messenger;
  private final Membership membership;
  private final Consensus consensus;
  private final Placement placement;
  private final PartnerMonitor partnerMonitor;
  private final OwnershipFactory factory;
  private final ShardMember member;
  private final Grant grant;
  private final Map<Integer, LogSummary> summariesByPost = new HashMap<>();
  private final Interval queryInterval = new Interval();
  private @Nullable ReplicaMerge merge;

  /** The epoch of the restarted member's log that {@code merge} starts from, or -1 if forced. */
  private int holderEpoch;

  private long mergeDueMillis;
  private long ownerAliveMillis;
  private long memberAliveMillis;
  private boolean hasRecoveredLog;

  ShardRecovery(
      Clock clock,
      Messenger messenger,
      Membership membership,
      Consensus consensus,
      Placement placement,
      PartnerMonitor partnerMonitor,
      OwnershipFactory factory,
      ShardMember member,
      Grant grant) {
    this.clock = clock;
    this.messenger = messenger;
    this.membership = membership;
    this.consensus = consensus;
    this.placement = placement;
    this.partnerMonitor = partnerMonitor;
    this.factory = factory;
    this.member = member;
    this.grant = grant;
    ownerAliveMillis = clock.getMonotonicMillis();
    memberAliveMillis = ownerAliveMillis;
  }

  /** Returns whether this post has stored the highest log of the restarted members. */
  boolean hasRecoveredLog() {
    return hasRecoveredLog;
  }

  /** Returns whether the owner is lost, and no standby has taken over in time. */
  boolean isStopped() {
    return !membership.isAlive(grant.owner())
        && (!hasLiveMember()
            || clock.getMonotonicMillis() - ownerAliveMillis > TimeBase.TAKEOVER_BOUND_MILLIS);
  }

  private boolean hasLiveMember() {
    return grant.getMembers().stream().anyMatch(membership::isAlive);
  }

  void recordLiveness() {
    boolean isOwnerAlive = membership.isAlive(grant.owner());
    ownerAliveMillis = isOwnerAlive ? clock.getMonotonicMillis() : ownerAliveMillis;
    if (hasLiveMember()) {
      memberAliveMillis = clock.getMonotonicMillis();
      hasRecoveredLog = false;
    }
    // Resumed later, a recovery would replace a group that has returned, with a state that is old.
    if (merge != null
        && (merge.hasFailed()
            || !membership.hasQuorumContact()
            || (isOwnerAlive && !member.isSealed()))) {
      merge = null;
    }
  }

  void runDueTasks() {
    long nowMillis = clock.getMonotonicMillis();
    if (merge != null) {
      ShardLog log = nowMillis >= mergeDueMillis ? merge.findMergedLog() : null;
      if (log != null) {
        completeMerge(log);
      }
    } else if (grant.isFence()) {
      if (isPlannedOwner() && consensus.getRosterSurvey().pollRosterAdoption()) {
        startForcedMerge(/* isUnanimous= */ true);
      }
    } else if (isSearching() && queryInterval.isDue(nowMillis, QUERY_INTERVAL_MILLIS)) {
      RestartedLogs.getHolderIds(grant).stream()
          .filter(membership::isReachable)
          .forEach(postId -> messenger.sendToMember(postId, new LogQuery(grant)));
    }
  }

  private void completeMerge(ShardLog log) {
    if (holderEpoch >= 0) {
      member.getStoredLog().storeIfHigher(holderEpoch, log);
      hasRecoveredLog = true;
      merge = null;
    } else {
      member.proposeNewLog(
          log,
          placement.selectStandbys(grant.shard(), Set.of()),
          Grant.Reason.FORCED_RECOVERY,
          Objects.requireNonNull(merge).getCompleteIndex());
    }
  }

  /** A member that starts with a full disk can send its log, but cannot propose it. */
  private boolean isSearching() {
    return !hasRecoveredLog
        && !member.hasProposed()
        && clock.getMonotonicMillis() - memberAliveMillis >= QUERY_INTERVAL_MILLIS
        && (RestartedLogs.getHolderIds(grant).contains(membership.getLocalPostId())
            || (grant.getMemberIds().stream().anyMatch(partnerMonitor::hasStalledDisk)
                && findWritableId(grant.getMemberIds()).isEmpty()
                && isPlannedOwner()));
  }

  private Optional<Integer> findWritableId(List<Integer> postIds) {
    return postIds.stream()
        .filter(postId -> membership.isReachable(postId) && !partnerMonitor.hasStalledDisk(postId))
        .findFirst();
  }

  private boolean isPlannedOwner() {
    return membership.getPlanner().selectFirstOwner(grant.shard()) == membership.getLocalPostId();
  }

  void onLogQuery(int senderId, LogQuery query) {
    // Before the merge, the incarnation number can be below that of an earlier run.
    if (consensus.hasMergedState()) {
      messenger.sendToMember(
          senderId,
          new LogSummary(
              grant.shard(),
              grant.epoch(),
              membership.getLocalIncarnation().number(),
              consensus.getDiskIdentity().firstIncarnationNumber(),
              member.getStoredLog().getPosition(),
              factory.getCleanStops().includesMember(grant, membership.getLocalPostId())));
    }
  }

  void onReplicaQuery(int senderId, ReplicaQuery query) {
    factory.createReplicaMerge(grant).answerQuery(senderId, query, member.getStoredLog().getLog());
  }

  void onSummary(int senderId, LogSummary summary) {
    summariesByPost.merge(
        senderId,
        summary,
        (held, received) ->
            received.incarnationNumber() >= held.incarnationNumber() ? received : held);
    if (!isSearching() || merge != null) {
      return;
    }
    List<Integer> holderIds = RestartedLogs.findHighestLogs(grant, summariesByPost, this::isAbsent);
    int localId = membership.getLocalPostId();
    if (holderIds.isEmpty()
        || findWritableId(holderIds).or(() -> findWritableId(grant.getMemberIds())).orElse(localId)
            != localId) {
      return;
    }
    int holderId = holderIds.contains(localId) ? localId : holderIds.get(0);
    LogPosition position = Objects.requireNonNull(summariesByPost.get(holderId)).position();
    if (grant.canLackUpdatesOf(Generations.getGeneration(position.index()))) {
      startForcedMerge(/* isUnanimous= */ false);
    } else {
      holderEpoch = position.epoch();
      startMerge(holderId == localId ? Placement.NO_POST : holderId, position.index(), false);
    }
  }

  /** The delay lets posts that start together recover from all their disks, without a duel. */
  private boolean isAbsent(int postId) {
    return !membership.isReachable(postId)
        && clock.getMonotonicMillis() - memberAliveMillis >= TimeBase.VOTE_BOUND_MILLIS;
  }

  /** Starts a new generation from the reachable logs and replicas, whatever those lack. */
  void forceRecovery() {
    if (merge == null) {
      startForcedMerge(/* isUnanimous= */ false);
      // A group that is only cut off counts its shard as current until it misses the quorum.
      mergeDueMillis = ownerAliveMillis + TimeBase.TAKEOVER_BOUND_MILLIS;
    }
  }

  /** This standby has sealed an epoch of a forced recovery before that saved anything. */
  void repeatForcedRecovery() {
    if (merge == null) {
      startForcedMerge(/* isUnanimous= */ false);
    }
  }

  private void startForcedMerge(boolean isUnanimous) {
    holderEpoch = -1;
    startMerge(Placement.NO_POST, -1, isUnanimous);
  }

  private void startMerge(int holderId, long baseIndex, boolean isUnanimous) {
    mergeDueMillis = 0;
    merge = factory.createReplicaMerge(grant);
    merge.startMerge(member.getStoredLog().getLog(), holderId, baseIndex, isUnanimous);
  }

  void onReplicaAnswer(int senderId, ReplicaAnswer answer) {
    // A proposed log must not change any more.
    if (merge != null && !member.hasProposed()) {
      merge.onAnswer(senderId, answer);
    }
  }

  void onSessionReset(int peerId) {
    if (merge != null) {
      merge.onSessionReset(peerId);
    }
  }
}
