package org.trackpicture.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.PathMeasurement;
import org.trackpicture.core.link.PathQuality;
import org.trackpicture.core.link.SimpleLinks;

/** One post's reliable links: a fixed delay, and a rate limit at the receiver's downlink. */
public final class FakeLinks implements SimpleLinks {
  public static final long DELAY_MILLIS = 100;
  private static final long MAX_QUEUE_MILLIS = 40;

  public boolean isBackgroundBlocked;

  private record Delivery(long dueMillis, byte[] message) {}

  private final FakeCluster cluster;
  private final int localPostId;
  private final Set<Integer> resetPeerIds = new TreeSet<>();
  private final Map<Integer, ArrayDeque<Delivery>> deliveriesByPeer = new TreeMap<>();

  public FakeLinks(FakeCluster cluster, int localPostId) {
    this.cluster = cluster;
    this.localPostId = localPostId;
  }

  @Override
  public boolean canSendBackground() {
    return !isBackgroundBlocked;
  }

  @Override
  public void sendMessage(int peerId, Channel channel, byte[] message) {
    assertThat(peerId).isNotEqualTo(localPostId);
    FakePost peer = cluster.getPost(peerId);
    peer.downlinkFreeMillis =
        Math.max(peer.downlinkFreeMillis, (double) cluster.nowMillis)
            + message.length * 8.0 / peer.linkKbps;
    deliveriesByPeer
        .computeIfAbsent(peerId, unused -> new ArrayDeque<>())
        .add(new Delivery((long) peer.downlinkFreeMillis + cluster.delayMillis, message));
  }

  public void deliverMessages() {
    for (int peerId : resetPeerIds) {
      endSession(peerId);
      cluster.getPost(peerId).links.endSession(localPostId);
    }
    resetPeerIds.clear();
    for (int peerId : List.copyOf(deliveriesByPeer.keySet())) {
      ArrayDeque<Delivery> deliveries = deliveriesByPeer.get(peerId);
      while (isHeard(peerId)
          && !cluster.stalledIds.contains(localPostId)
          && !deliveries.isEmpty()
          && deliveries.peek().dueMillis() <= cluster.nowMillis) {
        deliverFirstMessage(peerId);
      }
    }
  }

  public void deliverFirstMessage(int peerId) {
    byte[] message = deliveriesByPeer.get(peerId).remove().message();
    cluster.getPost(peerId).receivedByteCount += message.length;
    cluster.getPost(peerId).senderIds.add(localPostId);
    cluster.getPost(peerId).dissemination.onMessage(localPostId, message);
  }

  public void truncateNextMessage(int peerId) {
    Delivery next = deliveriesByPeer.get(peerId).remove();
    deliveriesByPeer
        .get(peerId)
        .addFirst(
            new Delivery(
                next.dueMillis(), Arrays.copyOf(next.message(), next.message().length - 1)));
  }

  public int getPendingMessageCount(int peerId) {
    return deliveriesByPeer.get(peerId).size();
  }

  @Override
  public void resetSession(int peerId) {
    resetPeerIds.add(peerId);
  }

  /** Ends this post's side of the session with {@code peerId}. */
  public void endSession(int peerId) {
    deliveriesByPeer.remove(peerId);
    cluster.getPost(localPostId).dissemination.onSessionReset(peerId);
  }

  @Override
  public int getSendCapacityBytes(int peerId, Channel channel) {
    FakePost peer = cluster.getPost(peerId);
    double freeMillis = MAX_QUEUE_MILLIS - Math.max(0, peer.downlinkFreeMillis - cluster.nowMillis);
    return isHeard(peerId) ? (int) Math.max(0, freeMillis * peer.linkKbps / 8) : 0;
  }

  @Override
  public long getQueuedBytes(int peerId, Channel channel) {
    long byteCount = 0;
    // Messages that are due this late wait for the downlink beyond its own queue.
    long limitMillis = cluster.nowMillis + cluster.delayMillis + 2 * MAX_QUEUE_MILLIS;
    for (Delivery delivery : deliveriesByPeer.getOrDefault(peerId, new ArrayDeque<>())) {
      byteCount += delivery.dueMillis() > limitMillis ? delivery.message().length : 0;
    }
    return byteCount;
  }

  @Override
  public long getUnacknowledgedMillis(int peerId) {
    throw new UnsupportedOperationException("dissemination does not read acknowledgement times");
  }

  @Override
  public void setInterest(int peerId, Interest interest, boolean isMonitored) {}

  @Override
  public boolean isHeard(int peerId) {
    return cluster.hasPath(localPostId, peerId);
  }

  @Override
  public boolean isSuspected(int peerId) {
    return !isHeard(peerId);
  }

  @Override
  public boolean isOverdue(int peerId) {
    return !isHeard(peerId) || cluster.stalledIds.contains(peerId);
  }

  @Override
  public PathQuality getPathQuality(int peerId) {
    return PathQuality.GOOD;
  }

  @Override
  public PathMeasurement getPathMeasurement(int peerId) {
    return new PathMeasurement(getRoundTripMillis(peerId), 0);
  }

  @Override
  public long getSessionDatagramCount(int peerId) {
    return 0;
  }

  @Override
  public long getLastHeardMillis(int peerId) {
    return isHeard(peerId) ? cluster.nowMillis : 0;
  }

  @Override
  public long getRoundTripMillis(int peerId) {
    return 2 * cluster.delayMillis;
  }

  @Override
  public OptionalLong getPeerWallOffsetMillis(int peerId) {
    return OptionalLong.empty();
  }

  @Override
  public int getMeasuredKbps() {
    return cluster.getPost(localPostId).linkKbps;
  }
}
