package org.trackpicture.core.link;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.BearerPair;

/** What is known about one peer and the path to it. It outlives sessions. */
final class Peer {
  final int id;
  final PathMonitor path = new PathMonitor();
  final PeerClocks clocks = new PeerClocks();
  final ProgressDetector progress = new ProgressDetector();
  final Pacer pacer = new Pacer();
  final MeshPictureLimit meshPictureLimit = new MeshPictureLimit();
  final SessionIdentity identity;
  final FailureDetector detector;
  final Route route;
  final DownlinkShare share;
  final PathSelector paths;

  /** Whether the peer is overdue while this post receives nothing at all. */
  boolean isUnheard;

  /** See {@link Links#withdrawConfirmation}. */
  long withdrawalEndMillis = Long.MIN_VALUE;

  /** See {@link Links#getLastConfirmedMillis}. */
  long lastConfirmedMillis;

  /** See {@link Links#getLastAnsweredMillis}. */
  long lastAnsweredMillis;

  /** See {@link LinkLayer#setPeerLinkKbps}. */
  int announcedKbps = Integer.MAX_VALUE;

  private final LinkContext context;
  private AccessLink bearer;
  private @Nullable BearerPair pair = BearerPair.PRIMARY;
  private boolean hasChangedPath;

  private @Nullable PeerStatus status;
  private long lastFastMillis = Long.MIN_VALUE;

  Peer(int id, LinkContext context, long activeMillis) {
    this.id = id;
    this.context = context;
    bearer = context.bearers().getCurrent();
    paths = new PathSelector(this, context);

    identity = new SessionIdentity(context.random());
    detector = new FailureDetector(path, context.localHealth(), activeMillis);
    route = new Route(context.counters().routeChanges);
    share = new DownlinkShare(bearer.getDownlinkKbps() / 2);
  }

  AccessLink getAccessLink() {
    return bearer;
  }

  /** Returns the path that the traffic takes, or null if the two posts share no network. */
  @Nullable BearerPair getPair() {
    return pair;
  }

  /** Adopts the choice of {@link #paths}. Returns whether that changes the path or its bearer. */
  boolean followSelectedPath(long nowMillis) {
    BearerPair newPair = paths.selectPair();
    // Without a path on a working bearer, the traffic takes an intermediate post.
    int currentIndex = context.bearers().getCurrent().index;
    AccessLink newBearer =
        context.bearers().getBearer(Math.max(currentIndex, newPair == null ? 0 : newPair.local()));
    if (newBearer == bearer && Objects.equals(pair, newPair)) {
      return false;
    }
    if (!Objects.equals(pair, newPair)) {
      route.setIntermediate(Route.DIRECT);
    }
    if (newBearer != bearer) {
      bearer.peers.remove(this);
      newBearer.admitPeer(this);
    }
    bearer = newBearer;
    pair = newPair;
    hasChangedPath = true;
    status = null;
    path.resetPath(nowMillis);
    progress.resetPath();
    return true;
  }

  boolean hasWorkingPath() {
    return pair != null && pair.local() == bearer.index;
  }

  void recordStatus(PeerStatus newStatus, long nowMillis) {
    status = newStatus;
    lastFastMillis = isSlow() ? lastFastMillis : nowMillis;
  }

  int getLinkKbps() {
    return status != null ? status.linkKbps() : Math.min(announcedKbps, paths.getRemoteKbps(pair));
  }

  /** Returns the part of the peer's downlink that this post may use. */
  double getGrantedKbps() {
    if (status != null) {
      return Math.max(1, status.shareKbps());
    }
    // All peers of a post that loses a bearer move together, each with a backlog.
    return Math.max(
        1, getLinkKbps() * (hasChangedPath ? 1.0 / context.postCount().getAsInt() : 0.75));
  }

  boolean isSlow() {
    return getLinkKbps() < AccessLink.SLOW_KBPS;
  }

  boolean wasFastAfter(long timeMillis) {
    return lastFastMillis > timeMillis;
  }

  /** Returns whether both ends of the path are slow, and one of them is a backup bearer. */
  boolean isInBackupMesh() {
    return isSlow() && bearer.isSlow() && !BearerPair.PRIMARY.equals(pair);
  }

  boolean isPathSlow() {
    return isSlow() || bearer.isSlow();
  }

  /** Sends {@code datagram} through {@code intermediateId}, which can be {@link Route#DIRECT}. */
  void transmitDatagram(Datagram datagram, int intermediateId) {
    byte[] bytes = datagram.encodeDatagram();
    Peer nextHop = this;
    if (intermediateId != Route.DIRECT) {
      nextHop = context.peersById().apply(intermediateId);
      bytes = new Datagram.Envelope(DatagramKind.FORWARD, id, bytes).encodeDatagram();
    }
    pacer.consumeTokens(nextHop.transmitDirectly(bytes));
  }

  /** Sends {@code datagram} on the selected path, and returns its wire bytes. */
  int transmitDirectly(byte[] datagram) {
    return pair == null
        ? 0
        : context.bearers().getBearer(pair.local()).transmitDatagram(id, pair.remote(), datagram);
  }

  boolean tryTransmitOneWay(byte[] datagram) {
    return pair != null
        && hasWorkingPath()
        && bearer.tryTransmitOneWay(id, pair.remote(), datagram);
  }
}
