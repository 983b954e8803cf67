package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.RoleAnswer;
import org.trackpicture.core.ownership.ShardMessages.RoleQuery;

/**
 * Lets a standby confirm that it has not been replaced. Heartbeats cannot show that: they go on
 * while the decision is lost on another path, or waits for its retransmission. The owner therefore
 * echoes the standby's own clock, with the shards in which it still depends on that standby. Its
 * later datagrams extend that answer, until it withdraws it.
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

  private final Clock clock;
  private final ClusterSettings settings;
  private final Links links;
  private final Messenger messenger;
  private final LocalPost localPost;
  private final List<ShardMember> members;
  private final GrantTable grants;
  private final Interval queryInterval = new Interval();
  private final Map<Integer, Long> validUntilMillisByShard = new HashMap<>();
  private final Map<Integer, Long> excessDelayMillisByOwner = new HashMap<>();

  /** The standby that this post, as the owner, has confirmed last. */
  private final Map<Integer, Integer> confirmedIdsByShard = new HashMap<>();

  private boolean hasNewRole;

  RoleConfirmation(
      Clock clock,
      ClusterSettings settings,
      Links links,
      Messenger messenger,
      LocalPost localPost,
      List<ShardMember> members,
      GrantTable grants) {
    this.clock = clock;
    this.settings = settings;
    this.links = links;
    this.messenger = messenger;
    this.localPost = localPost;
    this.members = members;
    this.grants = grants;
    messenger.registerHandler(MessageType.ROLE_QUERY, RoleQuery::readFrom, this::onQuery);
    messenger.registerHandler(MessageType.ROLE_ANSWER, RoleAnswer::readFrom, this::onAnswer);
  }

  void onGrant(Grant grant) {
    validUntilMillisByShard.remove(grant.shard());
    hasNewRole |= grant.standby().equals(localPost.getIncarnation());
  }

  void runDueTasks(long nowMillis) {
    validUntilMillisByShard.keySet().removeIf(shard -> members.get(shard).getStandbyRole() == null);
    validUntilMillisByShard.forEach(this::confirmStandby);
    if (queryInterval.isDue(nowMillis, QUERY_INTERVAL_MILLIS) || hasNewRole) {
      hasNewRole = false;
      RoleQuery query = new RoleQuery(nowMillis);
      members.stream()
          .filter(member -> member.getStandbyRole() != null)
          .map(ShardMember::getPartnerId)
          .distinct()
          .filter(ownerId -> !links.isSuspected(ownerId))
          .forEach(ownerId -> messenger.sendToMember(ownerId, query));
    }
  }

  /** Must run before a proposal or a handoff is transmitted. */
  void withdrawObsoleteAnswers(long nowMillis) {
    for (var iterator = confirmedIdsByShard.entrySet().iterator(); iterator.hasNext(); ) {
      var confirmed = iterator.next();
      if (!dependsOnStandby(members.get(confirmed.getKey()), confirmed.getValue())) {
        links.withdrawConfirmation(
            confirmed.getValue(), nowMillis + MAX_ROUND_TRIP_MILLIS + VALIDITY_MILLIS);
        iterator.remove();
      }
    }
  }

  private void confirmStandby(int shard, long validUntilMillis) {
    int ownerId = members.get(shard).getPartnerId();
    long confirmedMillis = links.getLastConfirmedMillis(ownerId);
    if (clock.getMonotonicMillis() <= validUntilMillis) {
      grants.confirmStandby(
          shard, confirmedMillis - excessDelayMillisByOwner.getOrDefault(ownerId, 0L));
    }
  }

  private static boolean dependsOnStandby(ShardMember member, int standbyId) {
    OwnerRole owner = member.getOwnerRole();
    return owner != null
        && !owner.isStopped()
        && !member.hasProposed()
        && member.getPartnerId() == standbyId;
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
            .filter(member -> dependsOnStandby(member, senderId))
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
      excessDelayMillisByOwner.put(senderId, answer.excessDelayMillis());
      answer.shards().stream()
          .map(settings::checkShard)
          .filter(shard -> members.get(shard).getPartnerId() == senderId)
          .forEach(
              shard -> {
                validUntilMillisByShard.put(shard, dueMillis + VALIDITY_MILLIS);
                grants.confirmStandby(shard, dueMillis - answer.excessDelayMillis());
              });
    }
  }
}
