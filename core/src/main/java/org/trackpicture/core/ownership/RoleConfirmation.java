package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.RoleAnswer;
import org.trackpicture.core.ownership.ShardMessages.RoleQuery;

/**
 * Lets a first standby confirm that it has not been replaced. Heartbeats cannot show that: they go
 * on while the decision is lost on another path, or waits for its retransmission. Each other member
 * therefore echoes the standby's own clock, with the shards in which it still depends on that
 * standby. Its later datagrams extend that answer, until it withdraws it.
 */
final class RoleConfirmation {
  private static final long QUERY_INTERVAL_MILLIS = 400;

  /**
   * How long an answer is valid after it arrived or was due. This covers the interval and a
   * retransmission.
   */
  private static final long VALIDITY_MILLIS = 900;

  /** A longer round trip comes from a queue, which need not delay the successor. */
  private static final long MAX_ROUND_TRIP_MILLIS = 1_300;

  /**
   * A member's last answer, which arrived or was due at {@code dueMillis}. Without any queue, it
   * would have arrived at {@code earliestMillis}.
   */
  private record Answer(
      long dueMillis, long earliestMillis, long excessDelayMillis, Set<Integer> shards) {}

  private final Clock clock;

  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final List<ShardMember> members;
  private final GrantTable grants;
  private final Interval queryInterval = new Interval();

  /** The other members of each shard of which this post is the first standby. */
  private final Map<Integer, List<Incarnation>> partnersByShard = new TreeMap<>();

  private final Map<Integer, Answer> answersByPost = new HashMap<>();

  /** The standby that this member has confirmed last. */
  private final Map<Integer, Integer> confirmedIdsByShard = new HashMap<>();

  private boolean hasNewRole;

  RoleConfirmation(
      Clock clock,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      List<ShardMember> members,
      GrantTable grants) {
    this.clock = clock;

    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.members = members;
    this.grants = grants;
    messenger.registerHandler(RoleQuery.class, this::onQuery);
    messenger.registerHandler(RoleAnswer.class, this::onAnswer);
  }

  void onGrant(Grant grant) {
    partnersByShard.remove(grant.shard());
    answersByPost.values().forEach(answer -> answer.shards().remove(grant.shard()));
    if (grant.standby().equals(localPost.getIncarnation())) {
      partnersByShard.put(grant.shard(), members.get(grant.shard()).getPartners());
      hasNewRole = true;
    }
  }

  void runDueTasks(long nowMillis) {
    partnersByShard.forEach(this::confirmStandby);
    if (queryInterval.isDue(nowMillis, QUERY_INTERVAL_MILLIS) || hasNewRole) {
      hasNewRole = false;
      RoleQuery query = new RoleQuery(nowMillis);
      partnersByShard.values().stream()
          .flatMap(List::stream)
          .map(Incarnation::postId)
          .distinct()
          .filter(postId -> localPost.getRoster().isMember(postId) && !links.isSuspected(postId))
          .forEach(postId -> messenger.sendToMember(postId, query));
    }
  }

  /** Must run before a proposal is transmitted. */
  void withdrawObsoleteAnswers(long nowMillis) {
    for (var iterator = confirmedIdsByShard.entrySet().iterator(); iterator.hasNext(); ) {
      var confirmed = iterator.next();
      if (!members.get(confirmed.getKey()).dependsOn(confirmed.getValue())) {
        links.withdrawConfirmation(
            confirmed.getValue(), nowMillis + MAX_ROUND_TRIP_MILLIS + VALIDITY_MILLIS);
        iterator.remove();
      }
    }
  }

  private void confirmStandby(int shard, List<Incarnation> partners) {
    long untilMillis = Long.MAX_VALUE;
    for (Incarnation partner : partners) {
      Answer answer = answersByPost.get(partner.postId());
      if (answer == null || !answer.shards().contains(shard)) {
        return;
      }
      boolean isValid = clock.getMonotonicMillis() <= answer.dueMillis() + VALIDITY_MILLIS;
      long heardMillis = isValid ? links.getLastConfirmedMillis(partner.postId()) : Long.MIN_VALUE;
      untilMillis =
          Math.min(
              untilMillis,
              Math.max(answer.earliestMillis(), heardMillis) - answer.excessDelayMillis());
    }
    grants.confirmStandby(shard, untilMillis);
  }

  /**
   * Returns how much later a datagram reaches {@code standbyId} than the nearest quorum, before
   * which no successor saves anything.
   */
  private long getExcessDelayMillis(int standbyId) {
    Roster roster = localPost.getRoster();
    long[] delaysMillis =
        localPost.getPeerIds().stream()
            .filter(roster::isVoter)
            .mapToLong(this::getOneWayMillis)
            .sorted()
            .toArray();
    int quorumSize = roster.getQuorumSize();
    long quorumMillis =
        quorumSize <= delaysMillis.length ? delaysMillis[quorumSize - 1] : Long.MAX_VALUE;
    if (roster.isVoter(localPost.getPostId())) {
      // This post's own vote needs a round trip to another post.
      long nearestMillis =
          localPost.getPeerIds().stream().mapToLong(this::getOneWayMillis).min().orElse(0);
      quorumMillis =
          quorumSize == 1
              ? nearestMillis
              : Math.min(quorumMillis, Math.max(2 * nearestMillis, delaysMillis[quorumSize - 2]));
    }
    return Math.max(0, getOneWayMillis(standbyId) - quorumMillis);
  }

  /** Returns 0 for an unmeasured path. */
  private long getOneWayMillis(int postId) {
    PathMeasurement measurement = links.getPathMeasurement(postId);
    return measurement == null ? 0 : measurement.minRoundTripMillis() / 2;
  }

  private void onQuery(int senderId, RoleQuery query) {
    withdrawObsoleteAnswers(clock.getMonotonicMillis());
    List<Integer> shards =
        members.stream()
            .filter(member -> member.dependsOn(senderId))
            .map(ShardMember::getShard)
            .toList();
    shards.forEach(shard -> confirmedIdsByShard.put(shard, senderId));
    messenger.sendToMember(
        senderId, new RoleAnswer(query.sentMillis(), getExcessDelayMillis(senderId), shards));
  }

  private void onAnswer(int senderId, RoleAnswer answer) {
    // A later time answers an earlier run of this post, whose clock had another origin.
    if (answer.sentMillis() <= clock.getMonotonicMillis()) {
      long usualMillis = Math.min(MAX_ROUND_TRIP_MILLIS, links.getRoundTripMillis(senderId));
      long dueMillis = Math.min(clock.getMonotonicMillis(), answer.sentMillis() + usualMillis);
      long earliestMillis =
          Math.min(dueMillis, answer.sentMillis() + 2 * getOneWayMillis(senderId));
      answersByPost.put(
          senderId,
          new Answer(
              dueMillis,
              earliestMillis,
              answer.excessDelayMillis(),
              new HashSet<>(answer.shards())));
    }
  }
}
