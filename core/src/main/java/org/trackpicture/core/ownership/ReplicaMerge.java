package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.ownership.ShardMessages.ReplicaAnswer;
import org.trackpicture.core.ownership.ShardMessages.ReplicaQuery;
import org.trackpicture.core.replication.Dissemination;

/** Builds the first log of a new generation from this post's log and the reachable replicas. */
final class ReplicaMerge {
  private static final long TIMEOUT_MILLIS = 9_000;

  private final ShardServices services;
  private final ShardMember member;
  private final Grant.Reason reason;
  private final List<Pair> predecessors;
  private final ShardLog log;
  private final Set<Integer> unansweredIds = new TreeSet<>();
  private final Set<Integer> answeredIds = new TreeSet<>();
  private final List<LogBatch.Operation> witnessedOperations = new ArrayList<>();
  private final long deadlineMillis;
  private final boolean isUnanimous;
  private boolean hasLostAnswer;

  /** A forced recovery reads every replica; a disk recovery only those ahead of its log. */
  ReplicaMerge(
      ShardServices services,
      ShardMember member,
      Grant grant,
      Grant.Reason reason,
      List<Pair> predecessors) {
    this(services, member, grant, reason, predecessors, false);
  }

  private ReplicaMerge(
      ShardServices services,
      ShardMember member,
      Grant grant,
      Grant.Reason reason,
      List<Pair> predecessors,
      boolean isUnanimous) {
    this.isUnanimous = isUnanimous;
    this.services = services;
    this.member = member;
    this.reason = reason;
    this.predecessors = predecessors;
    log = ShardLog.fromSnapshot(member.getStoredLog().getLog().createSnapshot());
    deadlineMillis = services.getNowMillis() + TIMEOUT_MILLIS;
    long ownIndex = reason == Grant.Reason.FORCED_RECOVERY ? -1 : log.getIndex();
    long peerIndex = isUnanimous ? services.dissemination().getWatermark(grant.shard()) : ownIndex;
    IntStream.range(0, services.context().getRoster().posts().size())
        .filter(services.membership()::isReachable)
        .forEach(unansweredIds::add);
    for (int postId : unansweredIds) {
      long knownIndex = postId == services.context().getPostId() ? ownIndex : peerIndex;
      services.context().sendMessage(postId, new ReplicaQuery(grant, knownIndex));
    }
  }

  /**
   * Starts the recovery after {@code fence}, which must lose nothing that a survivor holds. It
   * waits for every member without a timeout. All shards recover at once, so a peer sends its state
   * only if that is ahead of this post's replica.
   */
  static ReplicaMerge startUnanimousMerge(ShardServices services, ShardMember member, Grant fence) {
    return new ReplicaMerge(
        services, member, fence, Grant.Reason.FORCED_RECOVERY, ShardMember.getLineage(fence), true);
  }

  static ReplicaAnswer answerQuery(ShardServices services, ShardMember member, ReplicaQuery query) {
    Dissemination picture = services.dissemination();
    int shard = query.shard();
    // A deposed owner's log can end in updates that were never saved; disk recovery has a better
    // one.
    ShardLog ownLog =
        query.knownIndex() < 0 || query.grant().isFence()
            ? member.getStoredLog().getLog()
            : new ShardLog();
    if (Math.max(picture.getWatermark(shard), ownLog.getIndex()) <= query.knownIndex()) {
      return new ReplicaAnswer(shard, query.epoch(), new byte[0], List.of());
    }
    ShardLog merged =
        ShardLog.fromSnapshot(
            new LogBatch(
                picture.getWatermark(shard),
                picture.getVersionFloor(shard),
                picture.getTracks(shard),
                List.of(),
                List.of()));
    // An expired state must reach the receiver too, which can hold an older one of that track.
    merged.mergeSnapshot(ownLog.createSnapshot(), state -> false);
    return new ReplicaAnswer(
        shard,
        query.epoch(),
        merged.createSnapshot().compressBatch(services.createEncoder()),
        services.witness().getOperations(shard));
  }

  void onAnswer(int senderId, ReplicaAnswer answer) {
    answeredIds.add(senderId);
    if (unansweredIds.remove(senderId) && answer.snapshot().length > 0 && !member.hasProposed()) {
      log.mergeSnapshot(
          LogBatch.decompressBatch(answer.snapshot(), services.createDecoder()),
          services::isExpired);
      witnessedOperations.addAll(answer.witnessedOperations());
    }
  }

  void onSessionReset(int peerId) {
    hasLostAnswer |= unansweredIds.contains(peerId);
  }

  boolean hasFailed() {
    return isComplete()
        ? !hasQuorumAnswered()
        : isUnanimous
            && (hasLostAnswer
                || !unansweredIds.stream().allMatch(services.membership()::isReachable));
  }

  private boolean isComplete() {
    return isUnanimous
        ? unansweredIds.isEmpty()
        : services.getNowMillis() >= deadlineMillis
            || unansweredIds.stream().noneMatch(services.membership()::isReachable);
  }

  /** A post that is cut off takes some time to notice it, so only answers prove its contact. */
  private boolean hasQuorumAnswered() {
    Roster roster = services.context().getRoster();
    return roster.countVoters(answeredIds::contains) >= roster.getQuorumSize();
  }

  void proposeIfComplete() {
    if (isComplete() && hasQuorumAnswered()) {
      witnessedOperations.stream().filter(log::hasEffectOf).forEach(log::addOperation);
      log.dropExpiredTracks(services::isExpired);
      member.proposeOwnership(
          log, services.placement().selectStandby(member.getShard()), reason, predecessors);
    }
  }
}
