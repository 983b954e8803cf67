package org.trackpicture.core.ingress;

import java.util.HashMap;
import java.util.Map;
import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.PathMeasurement;

/**
 * Decides whether the links can take a request now. One in a link's queue or in an owner's log can
 * no longer be refused, so on a slow path it waits at the ingress.
 */
final class Admission {
  /** The part of the uplink that forwarded requests may use. */
  private static final double FORWARDING_FRACTION = 0.5;

  /** A post whose link has degraded has given up its shards, so it forwards all of its requests. */
  private static final double DEGRADED_FORWARDING_FRACTION = 0.65;

  /** The usual size of a track's first report. Later ones take a quarter of that. */
  private static final int BITS_PER_REQUEST = 400;

  /** A queue of up to one datagram counts as empty. */
  private static final int MAX_IDLE_QUEUE_BYTES = 1_400;

  private static final int MAX_BATCH_REQUEST_COUNT = 256;

  /** The time for which one batch may occupy the uplink, and so delay another client's. */
  private static final int MAX_BATCH_MILLIS = 50;

  /** Requests that have waited this long for capacity on a link are refused. */
  private static final long MAX_BLOCKED_MILLIS = 1_000;

  /** To the relay, from there to the owner, and from there to the standby. */
  private static final int PROXY_ROUND_TRIP_COUNT = 3;

  /** Covers the batching on three hops. The wait for the link has already passed at the ingress. */
  private static final long QUEUEING_MARGIN_MILLIS = 200;

  /** The further time in the queues of a link that has degraded. */
  private static final long DEGRADED_MARGIN_MILLIS = 300;

  /** To the owner and to the standby, and three for a queue and the retransmission of its loss. */
  private static final int CONGESTED_ROUND_TRIP_COUNT = 5;

  private final ClusterView view;
  private final Links links;
  private final int localId;

  private final Map<Integer, PathThrottle> throttlesByPeer = new HashMap<>();

  private final RadioQuota quota;
  private double creditBits;
  private long creditUpdateMillis;

  Admission(Links links, ClusterView view) {
    quota = new RadioQuota(view);
    this.view = view;
    this.links = links;
    localId = view.getLocalPostId();
  }

  /** The credit holds at most one second of forwarding. */
  void addCredit(long nowMillis) {
    double fraction = view.isDegraded(localId) ? DEGRADED_FORWARDING_FRACTION : FORWARDING_FRACTION;
    double bitsPerMilli = fraction * links.getMeasuredKbps();
    creditBits =
        Math.min(1000 * bitsPerMilli, creditBits + bitsPerMilli * (nowMillis - creditUpdateMillis));
    creditUpdateMillis = nowMillis;
    quota.refreshQuota(nowMillis);
  }

  /** Returns how many ordinary requests may wait for an owner or for capacity. */
  int getMaxWaitingCount() {
    return quota.getMaxWaitingCount();
  }

  int getMaxBatchRequestCount() {
    return (int)
        Math.min(
            MAX_BATCH_REQUEST_COUNT,
            1 + (long) links.getMeasuredKbps() * MAX_BATCH_MILLIS / BITS_PER_REQUEST);
  }

  /** Returns whether {@code batch} can go to {@code targetId}, which can be this post. */
  boolean hasCapacity(Batch batch, int targetId) {
    if (!batch.isUrgent() && !quota.hasRoom(batch.shard, targetId)) {
      return false;
    }
    if (targetId == localId) {
      Grant grant = view.isDegraded(localId) ? view.getGrant(batch.shard) : null;
      return grant == null || !isStalled(grant.standby().postId());
    }
    boolean isStalled = view.hasRadioEnd(targetId) && isStalled(targetId);
    if (batch.isUrgent()) {
      // It uses the control channel, which passes a backlog, and can borrow a second of the uplink.
      return creditBits > -1000.0 * links.getMeasuredKbps()
          && !(isStalled && links.isOverdueEitherWay(targetId));
    }
    return creditBits > 0
        && !isStalled
        && !isThrottled(targetId)
        && links.getQueuedBytes(targetId, Channel.REQUEST) <= MAX_IDLE_QUEUE_BYTES;
  }

  /**
   * Returns whether a batch that has lacked capacity for {@code blockedMillis} should wait no
   * longer. Unless a rate explains it, the lack can mean a lost owner, whose successor will take
   * the batch.
   */
  boolean shouldRefuse(int targetId, long blockedMillis, long remainingMillis) {
    long roundTripMillis = targetId == localId ? 0 : links.getRoundTripMillis(targetId);
    long usableMillis =
        remainingMillis
            - QUEUEING_MARGIN_MILLIS
            - (view.isDegraded(localId) ? DEGRADED_MARGIN_MILLIS : 0);
    if (creditBits <= 0 || view.hasRadioEnd(targetId)) {
      return blockedMillis > MAX_BLOCKED_MILLIS
          || usableMillis < PROXY_ROUND_TRIP_COUNT * roundTripMillis;
    }
    return isThrottled(targetId) && usableMillis < CONGESTED_ROUND_TRIP_COUNT * roundTripMillis;
  }

  /**
   * Returns whether a present or recent queue on the path limits the requests to {@code targetId}.
   */
  private boolean isThrottled(int targetId) {
    PathMeasurement path = targetId == localId ? null : links.getPathMeasurement(targetId);
    if (path == null) {
      return false;
    }
    PathThrottle throttle = getThrottle(targetId);
    throttle.updateRate(
        links.getRoundTripMillis(targetId), path.minRoundTripMillis(), creditUpdateMillis);
    return !throttle.isOpen() || (throttle.hasQueue() && isStalled(targetId));
  }

  private PathThrottle getThrottle(int peerId) {
    return throttlesByPeer.computeIfAbsent(peerId, unused -> new PathThrottle());
  }

  /** {@code byteCount} is 0 if {@code targetId} is this post. */
  void consumeCredit(Batch batch, int targetId, int byteCount) {
    if (!batch.isUrgent()) {
      quota.consumeQuota(batch.shard, targetId, batch.requests.size(), byteCount);
    }
    getThrottle(targetId).addBytes(byteCount);
    creditBits -= Byte.SIZE * byteCount;
  }

  private boolean isStalled(int peerId) {
    // Requests that queue behind data of this age would miss their deadline.
    return links.getUnacknowledgedMillis(peerId) > TimeBase.RESULT_BOUND_MILLIS * 2 / 5;
  }
}
