package org.trackpicture.core.ingress;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.TimeBase;

/**
 * Limits ordinary requests while no fast post is left, and posts on their backup radios still get
 * the reports of a fast link. All posts then send to a few owners, faster than any feedback could
 * slow them. Each takes a fixed and equal part instead, which leaves the queues empty for votes,
 * alerts and decisions.
 */
final class RadioQuota {
  /**
   * The part of a downlink for all requests and entries, and likewise that for the picture. The
   * other half carries headers, heartbeats, notices and repairs.
   */
  private static final double LINK_FRACTION = 0.25;

  /** An entry with few updates, with its records and tags. */
  private static final int BITS_PER_ENTRY_UPDATE = 80;

  /** In a stream that has few of each track's updates. */
  private static final int BITS_PER_UPDATE = 40;

  private static final int MIN_BURST_MILLIS = 250;
  private static final int MAX_WAIT_MILLIS = 1_000;

  private final ClusterView view;

  private final int localId;
  private final Interval refreshInterval = new Interval();

  /** By receiver, when the bytes sent so far will have used up their time. */
  private final Map<Integer, Double> idleAtMillisByPeer = new HashMap<>();

  private final Map<Integer, Long> sentAtMillisByShard = new HashMap<>();
  private double idleAtMillis;
  private long nowMillis;

  /** The reachable radios, or 0 while a fast post is heard. */
  private int radioCount;

  RadioQuota(ClusterView view) {
    this.view = view;

    localId = view.getLocalPostId();
  }

  void refreshQuota(long newNowMillis) {
    nowMillis = newNowMillis;
    if (!refreshInterval.isDue(nowMillis, TimeBase.REFRESH_INTERVAL_MILLIS)) {
      return;
    }

    if (view.hearsFastPost()) {
      radioCount = 0;
      return;
    }
    radioCount =
        view.getRoster()
            .selectMembers(postId -> view.isRadio(postId) && view.isReachable(postId))
            .cardinality();
  }

  private boolean appliesTo(int receiverId) {
    return radioCount > 0 && (view.isDegraded(localId) || view.isDegraded(receiverId));
  }

  /** Returns the post whose downlink the requests take: their target, or this owner's standby. */
  private int getReceiverId(int shard, int targetId) {
    Grant grant = targetId == localId && radioCount > 0 ? view.getGrant(shard) : null;
    return grant == null ? targetId : grant.standby().postId();
  }

  boolean hasRoom(int shard, int targetId) {
    int receiverId = getReceiverId(shard, targetId);
    return !delaysTakeovers(shard, targetId)
        && (!appliesTo(receiverId)
            || Math.max(idleAtMillis, idleAtMillisByPeer.getOrDefault(receiverId, 0.0))
                <= nowMillis + getBurstMillis(shard));
  }

  /**
   * The shard that has waited longest may borrow the most, so that a quiet one is not crowded out.
   */
  private long getBurstMillis(int shard) {
    long waitMillis = nowMillis - sentAtMillisByShard.getOrDefault(shard, 0L);
    return MIN_BURST_MILLIS + Math.min(MAX_WAIT_MILLIS, waitMillis / 3);
  }

  private boolean delaysTakeovers(int shard, int targetId) {
    Grant grant = view.isMassTakeoverRunning() ? view.getGrant(shard) : null;
    return grant != null
        && (view.isBusyWithMassTakeover(localId)
            || view.isBusyWithMassTakeover(targetId)
            || grant.getMemberIds().stream().anyMatch(view::isBusyWithMassTakeover));
  }

  /** Returns how many requests may wait. Any more could not leave in time. */
  int getMaxWaitingCount() {
    return appliesTo(localId)
        ? (int) (MAX_WAIT_MILLIS * getShareKbps(localId) / BITS_PER_UPDATE)
        : Integer.MAX_VALUE;
  }

  /** A remote owner receives {@code byteCount}, and every radio an update for each request. */
  void consumeQuota(int shard, int targetId, int requestCount, int byteCount) {
    int receiverId = getReceiverId(shard, targetId);
    if (appliesTo(receiverId)) {
      sentAtMillisByShard.put(shard, nowMillis);
      int bitCount =
          targetId == localId ? requestCount * BITS_PER_ENTRY_UPDATE : Byte.SIZE * byteCount;
      idleAtMillis = addBits(idleAtMillis, requestCount * BITS_PER_UPDATE, localId);
      idleAtMillisByPeer.put(
          receiverId,
          addBits(idleAtMillisByPeer.getOrDefault(receiverId, 0.0), bitCount, receiverId));
    }
  }

  private double addBits(double startMillis, int bitCount, int receiverId) {
    return Math.max(startMillis, (double) nowMillis) + bitCount / getShareKbps(receiverId);
  }

  private double getShareKbps(int receiverId) {
    return LINK_FRACTION * Math.max(1, view.getLinkKbps(receiverId)) / radioCount;
  }
}
