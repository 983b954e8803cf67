package org.trackpicture.core.ownership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.GrantTable;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.messaging.MessageType;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.ShardMessages.RoleAnswer;
import org.trackpicture.core.ownership.ShardMessages.RoleQuery;

/**
 * Lets a standby confirm that it has not been replaced. Heartbeats cannot show that: they go on
 * while the decision is lost on another path, or waits for its retransmission. The owner therefore
 * echoes the standby's own clock, with the shards in which it still depends on that standby.
 */
final class RoleConfirmation {
  private static final long QUERY_INTERVAL_MILLIS = 400;

  /**
   * How long an answer is valid after it arrived or was due. This covers the interval and a
   * retransmission, and bounds the error of the lag: a successor needs at least a round trip to
   * save anything.
   */
  private static final long VALIDITY_MILLIS = 900;

  /** An answer is valid for only this long after its owner was last heard. */
  private static final long MAX_SILENCE_MILLIS = 2L * TimeBase.HEARTBEAT_MILLIS;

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

  private void confirmStandby(int shard, long validUntilMillis) {
    long heardMillis = links.getLastHeardMillis(members.get(shard).getPartnerId());
    grants.confirmStandby(shard, Math.min(validUntilMillis, heardMillis + MAX_SILENCE_MILLIS));
  }

  private void onQuery(int senderId, RoleQuery query) {
    List<Integer> shards =
        members.stream()
            .filter(
                member -> {
                  OwnerRole owner = member.getOwnerRole();
                  return owner != null
                      && !owner.isStopped()
                      && !member.hasProposed()
                      && member.getPartnerId() == senderId;
                })
            .map(ShardMember::getShard)
            .toList();
    messenger.sendToMember(senderId, new RoleAnswer(query.sentMillis(), shards));
  }

  private void onAnswer(int senderId, RoleAnswer answer) {
    // A later time answers an earlier run of this post, whose clock had another origin.
    if (answer.sentMillis() <= clock.getMonotonicMillis()) {
      long usualMillis = Math.min(MAX_ROUND_TRIP_MILLIS, links.getRoundTripMillis(senderId));
      long untilMillis =
          Math.min(clock.getMonotonicMillis(), answer.sentMillis() + usualMillis) + VALIDITY_MILLIS;
      answer.shards().stream()
          .map(settings::checkShard)
          .filter(shard -> members.get(shard).getPartnerId() == senderId)
          .forEach(shard -> validUntilMillisByShard.put(shard, untilMillis));
    }
  }
}
