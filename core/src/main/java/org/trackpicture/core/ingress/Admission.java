package org.trackpicture.core.ingress;

import org.trackpicture.core.cluster.ClusterView;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.PostContext;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.wire.ByteWriter;

/**
 * Decides whether the links can take a request now. One in a link's queue or in an owner's log can
 * no longer be refused, so on a slow path it waits at the ingress.
 */
final class Admission {
  /** The part of the uplink that forwarded requests may use. */
  private static final double FORWARDING_FRACTION = 0.5;

  /** An estimate for fast links, where the size of each message is not worth measuring. */
  private static final int BITS_PER_REQUEST = 400;

  private static final int MAX_RADIO_QUEUE_BYTES = 1_400;

  /** Requests that queue behind data of this age would miss their deadline. */
  private static final long MAX_UNACKNOWLEDGED_MILLIS = 2_000;

  private final ClusterView view;
  private final Links links;
  private final int localId;
  private double creditBits;
  private long creditUpdateMillis;

  Admission(PostContext context, ClusterView view) {
    this.view = view;
    links = context.links();
    localId = context.getPostId();
  }

  /** The credit holds at most one second of forwarding. */
  void addCredit(long nowMillis) {
    double bitsPerMilli = FORWARDING_FRACTION * links.getMeasuredKbps();
    creditBits =
        Math.min(1000 * bitsPerMilli, creditBits + bitsPerMilli * (nowMillis - creditUpdateMillis));
    creditUpdateMillis = nowMillis;
  }

  /**
   * Returns whether requests of {@code shard} can go to {@code targetId}, which can be this post.
   */
  boolean hasCapacity(int shard, int targetId) {
    if (targetId == localId) {
      Grant grant = view.isDegraded(localId) ? view.getGrant(shard) : null;
      return grant == null || !isStalled(grant.standby().postId());
    }
    if (creditBits <= 0) {
      return false;
    }
    return !(view.isRadio(targetId) || view.isRadio(localId))
        || (links.getQueuedBytes(targetId, Channel.REQUEST) <= MAX_RADIO_QUEUE_BYTES
            && !isStalled(targetId));
  }

  void recordForward(int targetId, Forward forward) {
    creditBits -= targetId == localId ? 0 : measureBits(forward);
  }

  private boolean isStalled(int peerId) {
    return links.getUnacknowledgedMillis(peerId) > MAX_UNACKNOWLEDGED_MILLIS;
  }

  private int measureBits(Forward forward) {
    if (!view.isRadio(localId)) {
      return BITS_PER_REQUEST * forward.requests().requests().size();
    }
    ByteWriter writer = new ByteWriter();
    forward.writeTo(writer);
    return Byte.SIZE * writer.getLength();
  }
}
