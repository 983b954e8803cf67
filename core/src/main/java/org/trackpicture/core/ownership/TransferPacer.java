package org.trackpicture.core.ownership;

import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.facts.ShardRecords;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.Links;

/** Shares this post's links between the transfers of all shards and the other traffic. */
final class TransferPacer {
  /** A quarter of what resets a session, and twice what a link can have in flight. */
  private static final int MAX_URGENT_QUEUE_BYTES = 8 << 20;

  /** The rest of the link carries the picture. */
  private static final double LINK_FRACTION = 0.5;

  /** A post that drains is about to stop, and the shards that it still holds then stall. */
  private static final double DRAIN_LINK_FRACTION = 0.8;

  private static final int BYTES_PER_KEY = 20;

  private final Clock clock;
  private final Links links;
  private final Membership membership;

  /** One time for all receivers, whose copies would otherwise add up on the uplink. */
  private long nextChunkMillis = Long.MIN_VALUE;

  TransferPacer(Clock clock, Links links, Membership membership) {
    this.clock = clock;
    this.links = links;
    this.membership = membership;
  }

  boolean canSendChunk(int receiverId, boolean isUrgent) {
    long queuedBytes = getQueuedBytes(receiverId);
    return isUrgent
        ? queuedBytes < MAX_URGENT_QUEUE_BYTES
        : queuedBytes <= Network.MAX_DATAGRAM_BYTES
            && clock.getMonotonicMillis() >= nextChunkMillis;
  }

  /** Returns the number of keys that delay an urgent copy by about 100 ms. */
  int getMaxUrgentKeyCount(int receiverId) {
    return (int)
        Math.max(
            ShardRecords.MAX_URGENT_ENTRY_COUNT,
            membership.getPathBytesPerSecond(receiverId) / 10 / BYTES_PER_KEY);
  }

  long getQueuedBytes(int receiverId) {
    return membership.getRoster().isMember(receiverId)
        ? links.getQueuedBytes(receiverId, Channel.LOG)
        : 0;
  }

  void recordChunk(Grant grant, int receiverId, int byteCount) {
    double fraction =
        grant.getMemberIds().stream().anyMatch(membership::isDraining)
            ? DRAIN_LINK_FRACTION
            : LINK_FRACTION;
    double durationMillis =
        1000.0 * byteCount / (fraction * membership.getPathBytesPerSecond(receiverId));
    nextChunkMillis = Math.max(clock.getMonotonicMillis(), nextChunkMillis) + (long) durationMillis;
  }
}
