package org.trackpicture.core.ingress;

import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/**
 * Decides whether the links can take a request now. One in a link's queue or in an owner's log can
 * no longer be refused, so on a slow path it waits at the ingress.
 */
final class Admission {
  /** The part of the uplink that forwarded requests may use. */
  private static final double FORWARDING_FRACTION = 0.5;

  /** The usual size of a track's first report. Later ones take a quarter of that. */
  private static final int BITS_PER_REQUEST = 400;

  /** A queue of up to one datagram counts as empty. */
  private static final int MAX_IDLE_QUEUE_BYTES = 1_400;

  private static final int MAX_BATCH_REQUEST_COUNT = 256;

  /** The time for which one batch may occupy the uplink, and so delay another client's. */
  private static final int MAX_BATCH_MILLIS = 50;

  /** Requests that queue behind data of this age would miss their deadline. */
  private static final long MAX_UNACKNOWLEDGED_MILLIS = 2_000;

  private final ClusterView view;
  private final Links links;
  private final int localId;

  private double creditBits;
  private long creditUpdateMillis;

  Admission(Links links, ClusterView view) {
    this.view = view;
    this.links = links;
    localId = view.getLocalPostId();
  }

  /** The credit holds at most one second of forwarding. */
  void addCredit(long nowMillis) {
    double bitsPerMilli = FORWARDING_FRACTION * links.getMeasuredKbps();
    creditBits =
        Math.min(1000 * bitsPerMilli, creditBits + bitsPerMilli * (nowMillis - creditUpdateMillis));
    creditUpdateMillis = nowMillis;
  }

  int getMaxBatchRequestCount() {
    return (int)
        Math.min(
            MAX_BATCH_REQUEST_COUNT,
            1 + (long) links.getMeasuredKbps() * MAX_BATCH_MILLIS / BITS_PER_REQUEST);
  }

  /** Returns whether {@code batch} can go to {@code targetId}, which can be this post. */
  boolean hasCapacity(Batch batch, int targetId) {
    if (targetId == localId) {
      Grant grant = view.isDegraded(localId) ? view.getGrant(batch.shard) : null;
      return grant == null || !isStalled(grant.standby().postId());
    }
    if (isSlowPath(targetId) && isStalled(targetId)) {
      return false;
    }
    if (batch.holdsDecisions()) {
      // Decisions use the control channel, and can borrow a second of the uplink from the sensors.
      return creditBits > -1000.0 * links.getMeasuredKbps();
    }
    return creditBits > 0
        && links.getQueuedBytes(targetId, Channel.REQUEST) <= MAX_IDLE_QUEUE_BYTES;
  }

  /** Returns whether a link's rate explains a lack of capacity for {@code targetId}. */
  boolean isRateLimited(int targetId) {
    return creditBits <= 0 || isSlowPath(targetId);
  }

  private boolean isSlowPath(int targetId) {
    return view.isRadio(targetId) || view.isRadio(localId);
  }

  void consumeCredit(int byteCount) {
    creditBits -= Byte.SIZE * byteCount;
  }

  private boolean isStalled(int peerId) {
    return links.getUnacknowledgedMillis(peerId) > MAX_UNACKNOWLEDGED_MILLIS;
  }
}
