package org.trackpicture.core.link;

import org.jspecify.annotations.Nullable;

/** What is known about one peer and the path to it. It outlives sessions. */
final class Peer {
  final int id;
  final PathMonitor path = new PathMonitor();
  final PeerClocks clocks = new PeerClocks();
  final ProgressDetector progress = new ProgressDetector();
  final Pacer pacer = new Pacer();
  final SessionIdentity identity;
  final FailureDetector detector;
  final Route route;
  final DownlinkShare share;

  /** Whether the peer is overdue while this post receives nothing at all. */
  boolean isUnheard;

  /** See {@link Links#withdrawConfirmation}. */
  long withdrawalEndMillis = Long.MIN_VALUE;

  /** See {@link Links#getLastConfirmedMillis}. */
  long lastConfirmedMillis;

  private final AccessLink accessLink;

  private int configuredKbps = AccessLink.SLOW_KBPS;
  private @Nullable PeerStatus status;
  private long lastFastMillis = Long.MIN_VALUE;

  Peer(int id, LinkContext context, long activeMillis) {
    this.id = id;
    accessLink = context.accessLink();

    identity = new SessionIdentity(context.random());
    detector = new FailureDetector(path, context.localHealth(), activeMillis);
    route = new Route(context.counters().routeChanges);
    share = new DownlinkShare(accessLink.getDownlinkKbps() / 2);
  }

  void setConfiguredKbps(int linkKbps) {
    configuredKbps = linkKbps;
  }

  void recordStatus(PeerStatus newStatus, long nowMillis) {
    status = newStatus;
    lastFastMillis = isSlow() ? lastFastMillis : nowMillis;
  }

  int getLinkKbps() {
    return status == null ? configuredKbps : status.linkKbps();
  }

  /** Returns the part of the peer's downlink that this post may use. */
  double getGrantedKbps() {
    return Math.max(1, status == null ? configuredKbps * 0.75 : status.shareKbps());
  }

  boolean isSlow() {
    return getLinkKbps() < AccessLink.SLOW_KBPS;
  }

  boolean wasFastAfter(long timeMillis) {
    return lastFastMillis > timeMillis;
  }

  boolean isPathSlow() {
    return isSlow() || accessLink.isSlow();
  }

  /** Sends {@code datagram} through {@code intermediateId}, which can be {@link Route#DIRECT}. */
  void transmitDatagram(Datagram datagram, int intermediateId) {
    byte[] bytes = datagram.encodeDatagram();
    pacer.consumeTokens(
        intermediateId == Route.DIRECT
            ? accessLink.transmitDatagram(id, bytes)
            : accessLink.transmitDatagram(
                intermediateId,
                new Datagram.Envelope(DatagramKind.FORWARD, id, bytes).encodeDatagram()));
  }
}
