package org.trackpicture.core.federation;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.link.Channel;
import org.trackpicture.core.link.LinkLayer;
import org.trackpicture.core.link.LinkListener;
import org.trackpicture.core.link.Links;
import org.trackpicture.core.link.LossRecovery;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.RecordCodec;

/**
 * The link between this post and one gateway of a federate. It has its own {@link LinkLayer}, whose
 * roster is these two, so the federate's key reaches no message handler of the cluster.
 */
final class GatewayLink implements LinkListener {
  /** Ten heartbeats. A wrong verdict costs only a new stream. */
  static final int TIMEOUT_MILLIS = 10 * TimeBase.RELAY_HEARTBEAT_MILLIS;

  private static final int MAX_MESSAGE_BYTES = 1 << 18;
  private static final int MAX_KBPS = 10_000;

  /** The link gets at most one part in this many of the slower gateway's rate. */
  private static final int RATE_DIVISOR = 4;

  /** A federate that sends invalid data is ignored for this long. */
  private static final int PENALTY_MILLIS = TimeBase.TAKEOVER_BOUND_MILLIS;

  final String publicKey;
  private final LocalCluster cluster;
  private final Federate federate;
  private final LinkLayer links;
  private final int peerId;
  private final int linkKbps;
  private GatewayMessage lastMessage = GatewayMessage.NONE;
  private byte @Nullable [] unsentHashes;
  private byte @Nullable [] receivedHashes;
  private @Nullable Exporter exporter;
  private @Nullable Importer importer;
  private long nextHeartbeatMillis;
  private long nextFrameMillis;
  private long nextStreamMillis;
  private long subscribedAtMillis;
  private long heardAtMillis = Long.MIN_VALUE / 2;

  /** The time until which the received bytes would occupy a link of twice the rate. */
  private long busyUntilMicros;

  GatewayLink(LocalCluster cluster, Federate federate, int localKbps, Federate.Gateway remote) {
    this.cluster = cluster;
    this.federate = federate;
    publicKey = remote.publicKey();
    linkKbps =
        Math.max(1, Math.min(MAX_KBPS, Math.min(localKbps, remote.linkKbps()) / RATE_DIVISOR));
    peerId = federate.localName().compareTo(federate.name()) < 0 ? 1 : 0;
    List<RosterPost> ends =
        IntStream.of(0, 1)
            .mapToObj(id -> new RosterPost(id, "", "", "", linkKbps, false, "", List.of(), false))
            .toList();
    links =
        new LinkLayer(
            cluster.clock(),
            cluster.random(),
            (unused, datagram) -> cluster.network().sendFederateDatagram(publicKey, datagram),
            new Counters(),
            new Roster(1, ends, List.of()),
            1 - peerId,
            linkKbps,
            this,
            LossRecovery.AUTOMATIC);
    links.setMaxMessageBytes(MAX_MESSAGE_BYTES);
    links.setInterest(peerId, Links.Interest.PICTURE, true);
  }

  void onDatagram(byte[] datagram) {
    long nowMicros = cluster.clock().getMonotonicMillis() * 1000;
    if (busyUntilMicros > nowMicros + TIMEOUT_MILLIS * 1000L) {
      cluster.counters().incrementCounter("federation_dropped_datagrams");
      return;
    }
    busyUntilMicros =
        Math.max(busyUntilMicros, nowMicros)
            + (datagram.length + Network.OVERHEAD_BYTES) * 4_000L / linkKbps;
    heardAtMillis = nowMicros / 1000;
    try {
      links.onDatagram(peerId, datagram);
    } catch (RuntimeException exception) {
      // No input of another cluster may stop this post.
      rejectPeer();
    }
  }

  @Override
  public void onMessage(int senderId, Channel channel, byte[] bytes) {
    try {
      int subscription = lastMessage.subscription();
      lastMessage = RecordCodec.decode(bytes, GatewayMessage.class);
      if (lastMessage.subscription() != subscription) {
        subscribedAtMillis = cluster.clock().getMonotonicMillis();
        receivedHashes = lastMessage.heldHashes();
      }
      GatewayMessage.Frame frame = lastMessage.frame();
      if (frame != null && importer != null && frame.subscription() == importer.subscription) {
        importer.onFrame(
            frame, cluster.clock().getMonotonicMillis() - links.getRoundTripMillis(peerId) / 2);
      }
    } catch (MalformedDataException exception) {

      rejectPeer();
    }
  }

  private void rejectPeer() {
    cluster.counters().incrementCounter("federation_invalid_messages");
    busyUntilMicros = (cluster.clock().getMonotonicMillis() + PENALTY_MILLIS) * 1000;
    links.resetSession(peerId);
    onSessionReset(peerId);
  }

  @Override
  public void onSessionReset(int senderId) {
    lastMessage = GatewayMessage.NONE;
    exporter = null;
    importer = null;
  }

  /** Returns whether the other gateway is heard, hears this one, and can export. */
  boolean isUsable(long nowMillis) {
    return lastMessage.isReady()
        && nowMillis - heardAtMillis <= TIMEOUT_MILLIS
        && links.getUnacknowledgedMillis(peerId)
            <= TIMEOUT_MILLIS + 2 * TimeBase.ROUND_TRIP_BOUND_MILLIS;
  }

  @Nullable Importer getImporter() {
    return importer;
  }

  void setImporter(@Nullable Importer newImporter) {
    importer = newImporter;
    // A message that takes longer than half the timeout would end the stream that it starts.
    int maxBytes = Math.min(MAX_MESSAGE_BYTES / 2, linkKbps * TIMEOUT_MILLIS / 2 / Byte.SIZE);
    unsentHashes = newImporter == null ? null : newImporter.audit.hashHeldIds(maxBytes);
    nextHeartbeatMillis = 0;
  }

  void onChanged(TrackState state) {
    if (exporter != null) {
      exporter.onChanged(state);
    }
    if (importer != null) {
      importer.onChanged(state);
    }
  }

  /** {@code pictureLagMillis} is negative if this post cannot export. */
  void runDueTasks(long pictureLagMillis, long nowMillis) {
    boolean isReady = pictureLagMillis >= 0;
    int capacityBytes = links.getSendCapacityBytes(peerId, Channel.PICTURE);
    if (exporter != null && exporter.subscription != lastMessage.subscription()) {
      exporter = null;
    }
    // A new stream reads the whole picture, so a federate cannot start one at any rate. It
    // must not be older than the previous stream, which has been silent for a timeout.
    if (isReady
        && exporter == null
        && lastMessage.subscription() != 0
        && nowMillis >= nextStreamMillis
        && nowMillis - pictureLagMillis >= subscribedAtMillis - TIMEOUT_MILLIS) {
      nextStreamMillis = nowMillis + TIMEOUT_MILLIS;
      exporter =
          new Exporter(
              cluster, federate, lastMessage, receivedHashes, subscribedAtMillis - TIMEOUT_MILLIS);
    }
    if ((isReady
            && capacityBytes > 0
            && nowMillis >= nextFrameMillis
            && exporter != null
            && exporter.hasUnsentTracks())
        || (nowMillis >= nextHeartbeatMillis
            && links.getQueuedBytes(peerId, Channel.PICTURE) == 0)) {
      GatewayMessage.Frame frame =
          isReady && exporter != null
              ? exporter.createFrame(capacityBytes, pictureLagMillis, nowMillis)
              : null;
      int subscription = importer == null ? 0 : importer.subscription;
      GatewayMessage message =
          new GatewayMessage(
              isReady, subscription, federate.quota().maxTrackCount(), frame, unsentHashes, true);
      unsentHashes = null;
      links.sendMessage(peerId, Channel.PICTURE, RecordCodec.encode(message));
      nextFrameMillis = nowMillis + TimeBase.CHECK_INTERVAL_MILLIS;
      nextHeartbeatMillis = nowMillis + TimeBase.RELAY_HEARTBEAT_MILLIS;
    }
    links.runDueTasks();
  }
}
