package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Interval;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * Implements {@link Links} on unreliable datagrams. Single-threaded and deterministic. Nothing is
 * transmitted before {@link #runDueTasks}, except datagrams that this post forwards for others.
 */
public final class LinkLayer implements Links {
  /**
   * Time between two calls beyond this is a pause of this process and does not count as silence.
   */
  private static final int MAX_STEP_MILLIS = 100;

  private static final int CAPACITY_TEST_INTERVAL_MILLIS = 3000;

  /**
   * After a failover to a slow bearer, the relay has it to itself until the takeovers have ended.
   */
  private static final int SUSPENSION_MILLIS = TimeBase.VOTE_BOUND_MILLIS;

  /** A new session costs about 12 kbit in each direction, so they take a tenth of the bearer. */
  private static final int RESUMPTION_SPACING_BITS = 128_000;

  /**
   * After a fall of the rate, the modem's full queue would drop the first datagrams of a session.
   */
  private static final int DRAIN_MILLIS = 200;

  /** One to own a shard and one as its standby. */
  private static final int MIN_FAST_PEER_COUNT = 2;

  private final LinkContext context;
  private final int localPostId;
  private final LinkListener listener;
  private final List<PeerLink> linksByPeerId = new ArrayList<>();
  private final List<PeerLink> links = new ArrayList<>();
  private final List<Peer> peers = new ArrayList<>();
  private final LocalBearers bearers;

  /** Stands in for a post without a link. It is never polled. */
  private final PeerLink absentLink;

  private final Interval bearerInterval = new Interval();
  private final Interval meshInterval = new Interval();
  private Roster roster;
  private int historyTag;
  private int maxMessageBytes = ChannelAssembler.MAX_MESSAGE_BYTES;
  private ClockReading ownClockReading;
  private long nowMillis;
  private long activeMillis;
  private long nextCapacityTestMillis;

  public LinkLayer(
      Clock clock,
      RandomGenerator random,
      Network network,
      Counters counters,
      Roster roster,
      int localPostId,
      int linkKbps,
      LinkListener listener,
      LossRecovery lossRecovery) {
    if (linkKbps < 1) {
      throw new IllegalArgumentException("linkKbps " + linkKbps + " is not positive");
    }
    this.roster = roster;
    this.localPostId = localPostId;
    ownClockReading =
        new ClockReading(
            clock.getWallMillis() - clock.getMonotonicMillis(), ClockStatus.UNVERIFIED);
    this.listener = listener;
    nowMillis = clock.getMonotonicMillis();
    TrafficCounters trafficCounters = new TrafficCounters(counters);
    bearers =
        new LocalBearers(
            network, trafficCounters, linkKbps, (short) clock.getWallMillis(), nowMillis);
    context =
        new LinkContext(
            clock,
            random,
            trafficCounters,
            bearers,
            new LocalHealth(),
            lossRecovery,
            () -> this.roster.posts().size(),
            () -> ownClockReading,
            this::selectIntermediate,
            peerId -> getLink(peerId).peer,
            () -> maxMessageBytes,
            this::isSessionIrreplaceable);
    absentLink = new PeerLink(localPostId, context, activeMillis);
    setRoster(roster);
  }

  /** Applies a datagram that the transport authenticated as coming from {@code peerId}. */
  public void onDatagram(int peerId, byte[] datagram) {
    onDatagram(peerId, BearerPair.PRIMARY, datagram);
  }

  /** Applies a datagram that has arrived on the path {@code pair}. */
  public void onDatagram(int peerId, BearerPair pair, byte[] datagram) {
    readClock();
    bearers.recordArrival(pair.local(), activeMillis);
    PeerLink link = null;
    try {
      link = dispatchDatagram(peerId, pair, datagram);
    } catch (MalformedDataException exception) {
      context.counters().malformedDatagrams.add(1);
    }
    context.counters().received.finishDatagram(datagram.length);
    if (link != null) {
      link.notifyListener(listener);
    }
  }

  /**
   * Reports that the host now sends to another address of {@code peerId}. The peer is therefore
   * running, and what is in flight to it is lost.
   */
  public void onPeerMoved(int peerId) {
    recordStallHeartbeat(peerId);
    findLink(peerId)
        .getSession()
        .outbound
        .markLost(Long.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** Reports that datagrams wait in the host, so that their delay is not taken for a slow link. */
  public void onReceiveBacklog() {

    context.localHealth().recordReceiveBacklog(nowMillis, activeMillis);
  }

  /** Sets the members. Messages to a retired post are discarded; those to an unknown post wait. */
  public void setRoster(Roster newRoster) {
    Roster previous = roster;
    roster = newRoster;
    if (roster.isMember(localPostId)) {
      bearers.setBearers(roster.getPost(localPostId).getBearers(), nowMillis);
    }
    for (PeerLink link : links) {
      if (previous.isMember(link.peer.id) && !roster.isMember(link.peer.id)) {
        link.restartSession();
      }
      applyRoster(link);
    }
    if (bearers.hasBackup()) {
      // Paths are probed before any message needs them.
      IntStream.range(0, roster.posts().size()).filter(this::isPeer).forEach(this::getLink);
    }
  }

  private void applyRoster(PeerLink link) {
    if (isPeer(link.peer.id) && localPostId < roster.posts().size()) {
      link.peer.paths.setPosts(roster.getPost(localPostId), roster.getPost(link.peer.id));
      link.followSelectedPath(nowMillis, activeMillis);
    }
  }

  /**
   * A slow bearer can carry neither the backlog of a fast one, nor new sessions with all peers at
   * once. They take this post for lost until their turn, and its relay passes on its announcement.
   * If no fast post answers, there will be no relay, and the radios need each other for a quorum.
   */
  private void updateBearer() {
    AccessLink previous = bearers.getCurrent();
    bearers.updateCurrent(peers, activeMillis);
    AccessLink current = bearers.getCurrent();
    if (current == previous) {
      return;
    }
    boolean expectsRelay = bearers.hasFastContactSinceFailure(peers);
    long turnMillis = activeMillis + SUSPENSION_MILLIS;
    for (PeerLink link : links) {
      link.peer.paths.announceBearer();
      if (link.isSuspended()
          || (current.isSlow() && !previous.isSlow() && !isSessionIrreplaceable(link.peer.id))) {
        link.suspendUntil(
            expectsRelay && current.isSlow() ? turnMillis : activeMillis + DRAIN_MILLIS / 2);

        turnMillis += RESUMPTION_SPACING_BITS / current.configuredKbps;
      } else {
        link.followSelectedPath(nowMillis, activeMillis);
      }
    }
  }

  /**
   * Until a fall of the rate is measured, every peer sends at the fast rate, and most of that is
   * lost. Its retransmission would occupy the slow link for ten times as long. New sessions also
   * end this post's roles, so other posts must be able to take them.
   */
  private void discardBacklog() {
    if (peers.stream().filter(peer -> !peer.isSlow() && isHeard(peer.id)).count()
        >= MIN_FAST_PEER_COUNT) {
      links.stream()
          .filter(link -> !isSessionIrreplaceable(link.peer.id))
          .forEach(link -> link.suspendUntil(activeMillis + DRAIN_MILLIS));
    }
  }

  /**
   * A new session ends the epochs of two partners. Their site can be cut off at this moment, which
   * shows only later, and could then start no others.
   */
  private boolean isSessionIrreplaceable(int peerId) {
    return roster.shareSite(localPostId, peerId)
        && findLink(peerId).peer.detector.getSharedInterest() == Interest.PAIR
        && !roster.isQuorum(postId -> roster.shareSite(localPostId, postId));
  }

  /** Lowers the limit for a received message, before the first session. */
  public void setMaxMessageBytes(int maxMessageBytes) {
    this.maxMessageBytes = maxMessageBytes;
  }

  /** Only posts with equal tags open sessions. Returns whether a change has ended all sessions. */
  public boolean setHistoryTag(int tag) {
    if (tag == historyTag) {
      return false;
    }
    historyTag = tag;
    for (PeerLink link : links) {
      link.peer.identity.setHistoryTag(tag);
      link.requestRestart();
    }
    return true;
  }

  /** The datagrams of an earlier session would make a post of another history hear this one. */
  public void endForeignSession(int peerId) {
    PeerLink link = findLink(peerId);
    if (link.peer.identity.getIds().receiverId() != SessionIds.UNKNOWN) {
      link.requestRestart();
    }
  }

  /** Replaces the roster's rate for {@code peerId}. It applies until the peer reports its own. */
  public void setPeerLinkKbps(int peerId, int linkKbps) {
    getLink(peerId).peer.announcedKbps = linkKbps;
  }

  /** Runs the timers, then transmits in order of priority. Call it at least every 5 ms. */
  public void runDueTasks() {
    readClock();
    if (bearers.hasBackup() && bearerInterval.isDue(nowMillis, TimeBase.CHECK_INTERVAL_MILLIS)) {
      updateBearer();
    }
    // A listener can add links, which an iterator would not allow.
    for (int index = 0; index < links.size(); index++) {
      links.get(index).resumeIfDue(this::hasLostFastPosts, nowMillis, activeMillis);
      links.get(index).notifyListener(listener);
    }
    for (AccessLink bearer : bearers.getAll()) {
      boolean wasSlow = bearer.isSlow();
      bearer.updateRates(context.localHealth().hasReceiveBacklog(activeMillis), nowMillis);
      if (bearer.isSlow() && !wasSlow && bearer == bearers.getCurrent()) {
        discardBacklog();
      }
      bearer.releaseOverdueShares(activeMillis);
    }
    if (meshInterval.isDue(nowMillis, TimeBase.CHECK_INTERVAL_MILLIS)) {
      updateBackupMesh();
    }
    testCapacity();
    boolean isDownlinkSilent =
        activeMillis - bearers.getLastArrivalMillis() > TimeBase.HEARTBEAT_MILLIS;
    for (PeerLink link : links) {
      if (isActive(link)) {
        if (bearers.hasBackup()) {
          link.peer.paths.transmitDueProbes(activeMillis);
        }

        link.runTimers(nowMillis, activeMillis);
        link.peer.isUnheard =
            isDownlinkSilent && link.peer.detector.isOverdueBySharedInterest(activeMillis);
        if (link.getSession().outbound.hasBacklog()) {
          link.peer.getAccessLink().scheduler.addSession(link.getSession());
        }
      }
    }
    for (AccessLink bearer : bearers.getAll()) {
      bearer.scheduler.transmitBacklog(nowMillis);
    }
    for (PeerLink link : links) {
      if (isActive(link)) {
        link.getSession().transmitMaintenance(nowMillis);
      }
    }
  }

  /**
   * Radios of which some are on backup bearers all talk to each other once no fast post is left.
   */
  private void updateBackupMesh() {
    boolean hasMesh = false;
    int radioCount = 1;
    for (Peer peer : peers) {
      peer.detector.setBackupMesh(
          peer.isInBackupMesh() && roster.clusterVersion() >= ClusterVersions.V8);
      hasMesh |= peer.isInBackupMesh();
      radioCount += peer.isSlow() && !peer.detector.isSilent() ? 1 : 0;
    }
    for (Peer peer : peers) {
      peer.meshPictureLimit.setLink(
          Math.min(peer.getLinkKbps(), getMeasuredKbps()),
          hasMesh && peer.isSlow() ? radioCount : 0);
    }
  }

  private boolean isActive(PeerLink link) {
    return roster.isMember(link.peer.id) && !link.isSuspended();
  }

  /** The caller must not modify {@code message} afterwards. Its limit is 256 MiB less one byte. */
  @Override
  public void sendMessage(int peerId, Channel channel, byte[] message) {
    if (peerId == localPostId) {
      throw new IllegalArgumentException("peerId " + peerId + " is the local post");
    }
    if (message.length > ChannelAssembler.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message length "
              + message.length
              + " exceeds "
              + ChannelAssembler.MAX_MESSAGE_BYTES
              + " bytes");
    }
    if (roster.isMember(peerId) || peerId >= roster.posts().size()) {
      getLink(peerId).queueMessage(channel, message);
    }
  }

  @Override
  public boolean trySendOneWayMessage(int peerId, byte[] message) {
    return isPeer(peerId)
        && message.length <= Segment.MAX_PAYLOAD_BYTES
        && getLink(peerId)
            .peer
            .tryTransmitOneWay(new Datagram.OneWay(historyTag, message).encodeDatagram());
  }

  @Override
  public int getSendCapacityBytes(int peerId, Channel channel) {
    return isPeer(peerId) ? getLink(peerId).getSession().getSendCapacityBytes(channel) : 0;
  }

  @Override
  public int getImmediateCapacityBytes(int peerId) {
    readClock();
    // During a suspension of this process, a radio gives its share to another relay.
    return isPeer(peerId) && !context.localHealth().isResuming(nowMillis)
        ? getLink(peerId).getSession().getImmediateCapacityBytes(nowMillis)
        : 0;
  }

  @Override
  public void sendUrgentMessage(int peerId, ChannelMessage message) {
    sendMessage(peerId, message);
    if (isPeer(peerId)) {
      getLink(peerId).getSession().outbound.expeditePicture();
    }
  }

  @Override
  public void sendUnorderedMessage(int peerId, ChannelMessage message) {
    if (isPeer(peerId)) {
      getLink(peerId).getSession().outbound.unorderedMessage = message.toByteArray();
    }
  }

  @Override
  public long getQueuedBytes(int peerId, Channel channel) {
    return findLink(peerId).getSession().outbound.getQueuedBytes(channel);
  }

  @Override
  public long getUnacknowledgedMillis(int peerId) {
    return findLink(peerId).getSession().outbound.getUnacknowledgedMillis(nowMillis);
  }

  @Override
  public void resetSession(int peerId) {
    findLink(peerId).requestRestart();
  }

  @Override
  public void resumeSession(int peerId) {
    PeerLink link = findLink(peerId);
    if (link.isSuspended()) {
      link.suspendUntil(activeMillis);
    }
  }

  @Override
  public void setInterest(int peerId, Interest interest, boolean isMonitored) {
    if (peerId == localPostId || (!isMonitored && findLink(peerId) == absentLink)) {
      return;
    }
    readClock();
    PeerLink link = getLink(peerId);
    if (link.peer.detector.setInterest(interest, isMonitored, activeMillis)) {
      link.getSession().feedback.requestAcknowledgement(nowMillis);
    }
  }

  @Override
  public void setLazy(int peerId, boolean isLazy) {
    PeerLink link = findLink(peerId);
    if (link.peer.detector.isPeerLazy() != isLazy) {
      readClock();
      link.peer.detector.setLazy(isLazy, activeMillis);
      link.getSession().feedback.requestAcknowledgement(nowMillis);
    }
  }

  @Override
  public void releaseShare(int peerId) {
    Peer peer = findLink(peerId).peer;
    peer.getAccessLink().releaseShare(peer);
  }

  @Override
  public boolean isHeard(int peerId) {
    readClock();
    return findLink(peerId).peer.detector.isHeard(activeMillis);
  }

  @Override
  public boolean isSuspected(int peerId) {
    readClock();
    return findLink(peerId).peer.detector.isSuspected(activeMillis);
  }

  @Override
  public boolean isOverdue(int peerId) {
    readClock();
    return findLink(peerId).peer.detector.isOverdue(activeMillis);
  }

  @Override
  public boolean isUnheardBy(int peerId) {
    return findLink(peerId).peer.detector.reportsSilence();
  }

  @Override
  public PathQuality getPathQuality(int peerId) {
    PeerLink link = findLink(peerId);
    return link.peer.detector.getSharedInterest() == null
        ? PathQuality.GOOD
        : link.peer.progress.getQuality();
  }

  @Override
  public long getSessionDatagramCount(int peerId) {
    return findLink(peerId).peer.identity.getCurrentDatagramCount();
  }

  @Override
  public long getLastHeardMillis(int peerId) {
    return findLink(peerId).getLastHeardMillis();
  }

  @Override
  public void withdrawConfirmation(int peerId, long endMillis) {
    getLink(peerId).peer.withdrawalEndMillis = endMillis;
  }

  @Override
  public long getLastAnsweredMillis(int peerId) {
    return findLink(peerId).peer.lastAnsweredMillis;
  }

  @Override
  public long getLastConfirmedMillis(int peerId) {
    return findLink(peerId).peer.lastConfirmedMillis;
  }

  @Override
  public long getRoundTripMillis(int peerId) {
    return findLink(peerId).peer.path.getRoundTripMillis();
  }

  @Override
  public @Nullable PathMeasurement getPathMeasurement(int peerId) {
    return findLink(peerId).peer.path.getMeasurement();
  }

  @Override
  public OptionalLong getPeerWallOffsetMillis(int peerId) {
    return findLink(peerId).peer.clocks.getWallOffsetMillis(ownClockReading.clusterOffsetMillis());
  }

  @Override
  public @Nullable ClockReading getPeerClockReading(int peerId) {
    return findLink(peerId)
        .peer
        .clocks
        .getReading(context.clock().getMonotonicMillis(), ownClockReading.clusterOffsetMillis());
  }

  @Override
  public void setOwnClockReading(ClockReading reading) {
    ownClockReading = reading;
  }

  @Override
  public boolean canSendBackground() {
    return bearers.getCurrent().canSendBackground(nowMillis);
  }

  @Override
  public void recordBackgroundBytes(int byteCount) {
    bearers.getCurrent().recordBackgroundBytes(byteCount, nowMillis);
  }

  @Override
  public int getMeasuredKbps() {
    return bearers.getCurrent().getMeasuredKbps();
  }

  @Override
  public int getPeerKbps(int peerId) {
    return isPeer(peerId) ? getLink(peerId).peer.getLinkKbps() : Integer.MAX_VALUE;
  }

  @Override
  public BearerStatus getBearerStatus() {
    return bearers.getStatus(activeMillis);
  }

  @Override
  public boolean isFailingOver() {
    return bearers.isFailingOver(activeMillis);
  }

  @Override
  public boolean hasLostFastPosts() {
    return bearers.hasLostFastPosts(peers);
  }

  @Override
  public @Nullable BearerPair getBearerPair(int peerId) {
    return findLink(peerId).peer.getPair();
  }

  /** Returns the link to which the datagram was applied, if any. */
  private @Nullable PeerLink dispatchDatagram(int senderId, BearerPair pair, byte[] bytes) {
    if (bytes.length > Network.MAX_DATAGRAM_BYTES) {
      throw new MalformedDataException(
          "datagram length " + bytes.length + " exceeds " + Network.MAX_DATAGRAM_BYTES);
    }
    if (bytes.length == 0) {
      recordStallHeartbeat(senderId);
      return null;
    }
    Datagram datagram = Datagram.decodeDatagram(bytes);
    int originId = senderId;
    if (acceptsDatagrams(senderId) && datagram instanceof Datagram.Envelope envelope) {
      if (envelope.kind() == DatagramKind.FORWARD) {
        forwardDatagram(senderId, envelope);
        return null;
      }
      originId = envelope.postId();
      datagram = Datagram.decodeDatagram(envelope.content());
    }
    if (!acceptsDatagrams(originId) || datagram instanceof Datagram.Envelope) {
      context.counters().droppedDatagrams.add(1);
      return null;
    }
    if (datagram instanceof Datagram.OneWay oneWay) {
      context.counters().received.addChunk(Channel.REQUEST, oneWay.message().length);
      if (oneWay.historyTag() == historyTag) {
        listener.onOneWayMessage(originId, oneWay.message());
      } else {
        listener.onForeignMessage(originId, oneWay.message());
      }
      return null;
    }
    if (isForeign(datagram)) {

      context.counters().droppedDatagrams.add(1);
      listener.onForeignDatagram(originId);
      return null;
    }
    PeerLink link = getLink(originId);
    link.applyDatagram(
        datagram,
        new PeerLink.Arrival(
            originId == senderId ? Route.DIRECT : senderId,
            pair,
            bytes.length + Network.OVERHEAD_BYTES,
            nowMillis,
            activeMillis));
    return link;
  }

  private boolean acceptsDatagrams(int postId) {
    return isPeer(postId) && !getLink(postId).isSuspended();
  }

  private boolean isForeign(Datagram datagram) {
    SessionIds ids =
        datagram instanceof SessionDatagram content
            ? content.ids()
            : datagram instanceof Datagram.Offer offer ? offer.ids() : null;
    return ids != null && ids.getHistoryTag() != historyTag;
  }

  /**
   * A peer's host sends empty datagrams while its protocol thread is stalled. They prevent a
   * suspicion, but do not end one.
   */
  private void recordStallHeartbeat(int peerId) {
    PeerLink link = findLink(peerId);
    if (!link.peer.detector.isSilent()) {
      link.peer.detector.recordHeard(true, activeMillis);
    }
  }

  private void forwardDatagram(int originId, Datagram.Envelope envelope) {
    context.counters().received.addSection(TrafficCounters.Kind.TRANSIT, envelope.content().length);
    byte[] forwarded =
        new Datagram.Envelope(DatagramKind.FORWARDED, originId, envelope.content())
            .encodeDatagram();
    if (isPeer(envelope.postId())
        && getLink(envelope.postId()).peer.getAccessLink().isOpen(true)
        && forwarded.length <= Network.MAX_DATAGRAM_BYTES) {
      context.counters().sent.addSection(TrafficCounters.Kind.TRANSIT, envelope.content().length);
      getLink(envelope.postId()).peer.transmitDirectly(forwarded);
    } else {
      context.counters().droppedDatagrams.add(1);
    }
  }

  private void testCapacity() {
    AccessLink accessLink = bearers.getCurrent();
    if (!accessLink.isDegraded()) {
      nextCapacityTestMillis = nowMillis + CAPACITY_TEST_INTERVAL_MILLIS;
      accessLink.setTestable(true);
    } else if (nowMillis >= nextCapacityTestMillis) {
      nextCapacityTestMillis = nowMillis + CAPACITY_TEST_INTERVAL_MILLIS;
      Peer partner =
          drawHeardPeer(peer -> isConfiguredFast(peer.id) && peer.getAccessLink() == accessLink);
      accessLink.setTestable(partner != null);
      if (partner != null) {
        getLink(partner.id).capacityMeter.transmitTrain(false);
      }
    }
  }

  /**
   * A radio is the last choice. A post that loses all fast posts at once gives up its roles
   * instead, but a fast post that was silent before the peer is no alternative.
   */
  private int selectIntermediate(int peerId) {
    long cutMillis = getLastHeardMillis(peerId) - TimeBase.ROUND_TRIP_BOUND_MILLIS;
    boolean hasFastMember =
        IntStream.range(0, roster.posts().size())
            .anyMatch(
                postId ->
                    postId != peerId
                        && isConfiguredFast(postId)
                        && getLastHeardMillis(postId) >= cutMillis
                        && peers.stream().noneMatch(peer -> peer.id == postId && peer.isSlow()));
    Peer intermediate =
        drawHeardPeer(peer -> peer.id != peerId && !(hasFastMember && peer.isSlow()));
    return intermediate == null ? Route.DIRECT : intermediate.id;
  }

  /** Draws a candidate that is heard directly, preferring links that are fast at present. */
  private @Nullable Peer drawHeardPeer(Predicate<Peer> isCandidate) {
    List<Peer> heard =
        peers.stream()
            .filter(
                peer ->
                    acceptsDatagrams(peer.id)
                        && peer.route.isDirect()
                        && peer.route.hearsDirectly(nowMillis))
            .filter(isCandidate)
            .toList();
    List<Peer> fast =
        heard.stream()
            .filter(peer -> !peer.isSlow() && getPathQuality(peer.id) != PathQuality.FAILING)
            .toList();
    List<Peer> candidates = fast.isEmpty() ? heard : fast;
    return candidates.isEmpty()
        ? null
        : candidates.get(context.random().nextInt(candidates.size()));
  }

  private boolean isConfiguredFast(int postId) {
    return isPeer(postId) && roster.getPost(postId).linkKbps() >= AccessLink.SLOW_KBPS;
  }

  private boolean isPeer(int postId) {
    return postId != localPostId && roster.isMember(postId);
  }

  private PeerLink findLink(int peerId) {
    return peerId >= 0 && peerId < linksByPeerId.size() ? linksByPeerId.get(peerId) : absentLink;
  }

  private PeerLink getLink(int peerId) {
    PeerLink link = findLink(peerId);
    if (link == absentLink) {
      link = new PeerLink(peerId, context, activeMillis);
      link.peer.identity.setHistoryTag(historyTag);

      while (linksByPeerId.size() <= peerId) {
        linksByPeerId.add(absentLink);
      }
      linksByPeerId.set(peerId, link);
      links.add(link);
      peers.add(link.peer);
      link.peer.getAccessLink().peers.add(link.peer);
      applyRoster(link);
    }
    return link;
  }

  private void readClock() {
    long previousMillis = nowMillis;
    nowMillis = context.clock().getMonotonicMillis();
    activeMillis += Math.min(nowMillis - previousMillis, MAX_STEP_MILLIS);
    context.localHealth().recordStep(nowMillis - previousMillis, nowMillis, activeMillis);
  }
}
