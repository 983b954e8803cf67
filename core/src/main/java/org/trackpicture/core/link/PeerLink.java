package org.trackpicture.core.link;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The current session with one peer: applies received datagrams to it and replaces it when
 * necessary.
 */
final class PeerLink {
  /** Queued bytes above which a further message resets the session. */
  static final int MAX_QUEUED_BYTES = 32 * 1024 * 1024;

  private static final long NOT_SUSPENDED = Long.MAX_VALUE;
  private static final long MIN_ANSWER_INTERVAL_MILLIS = 100;
  private static final int MAX_REORDERING_MILLIS = 30;

  /**
   * How a datagram arrived.
   *
   * @param intermediateId the post that forwarded it, or {@link Route#DIRECT}
   * @param activeMillis the time on the clock of the {@link FailureDetector}
   */
  record Arrival(
      int intermediateId, BearerPair pair, int wireBytes, long nowMillis, long activeMillis) {}

  final Peer peer;
  final CapacityMeter capacityMeter;

  private final LinkContext context;
  private Session session;
  private long resumptionMillis = NOT_SUSPENDED;
  private boolean mustRestart;
  private boolean hasUnreportedReset;
  private long lastHeardMillis;
  private long nextAnswerMillis;
  private int lastArrivalId = Route.DIRECT;
  private @Nullable BearerPair lastArrivalPair = BearerPair.PRIMARY;
  private Datagram.@Nullable Offer pendingOffer;
  private boolean mustSendIds;
  private int answerIntermediateId = Route.DIRECT;

  PeerLink(int peerId, LinkContext context, long activeMillis) {
    this.context = context;
    peer = new Peer(peerId, context, activeMillis);
    capacityMeter = new CapacityMeter(peer, context.counters());
    session = new Session(context, peer);
  }

  Session getSession() {
    return session;
  }

  long getLastHeardMillis() {
    return lastHeardMillis;
  }

  void queueMessage(Channel channel, byte[] message) {
    if (!mustRestart && session.outbound.getQueuedBytes() > MAX_QUEUED_BYTES) {
      context.counters().queueOverflows.add(1);
      mustRestart = true;
    }
    if (!mustRestart) {
      session.outbound.addMessage(channel, message);
    }
  }

  /** Applies {@code datagram}. Its effects on the listener wait for {@link #notifyListener}. */
  void applyDatagram(Datagram datagram, Arrival arrival) {
    if (datagram instanceof PathProbe probe) {
      applyProbe(probe, arrival);
      return;
    }
    if (arrival.intermediateId == Route.DIRECT) {
      peer.route.recordDirectArrival(arrival.nowMillis);
    }
    if (datagram instanceof Datagram.CapacityProbe probe) {
      capacityMeter
          .receiveProbe(probe, arrival.nowMillis)
          .ifPresent(peer.getAccessLink()::restoreRate);
      return;
    }
    lastHeardMillis = arrival.nowMillis;
    boolean endsSilence =
        peer.detector.recordHeard(arrival.intermediateId == Route.DIRECT, arrival.activeMillis);
    if (endsSilence) {
      session.outbound.markLost(
          arrival.nowMillis - peer.path.getRoundTripMillis(), Long.MAX_VALUE, Integer.MAX_VALUE);
      session.feedback.requestAcknowledgement(arrival.nowMillis);
    }
    if (datagram instanceof Datagram.Offer offer
        && applyVerdict(peer.identity.classifyIds(offer.ids(), true), offer.ids(), true, arrival)) {
      // The peer discarded everything that was sent before its offer.
      if (!peer.identity.isConfirmed()) {
        session.outbound.markLost(Long.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE);
      }
      if (!peer.route.hearsDirectly(arrival.nowMillis)) {
        peer.route.setIntermediate(arrival.intermediateId);
      }
    } else if (datagram instanceof SessionDatagram content) {
      SessionIds ids = content.ids();
      // The peer has restarted. An offer would cost it a round trip, and send it the old backlog.
      if (ids != null
          && peer.identity.isOtherOpening(ids)
          && (endsSilence || reportsRateFall(content, arrival))) {
        restartSession();
      }
      if (applyVerdict(
          ids == null
              ? peer.identity.classifyTag(content.tag())
              : peer.identity.classifyIds(ids, false),
          ids,
          false,
          arrival)) {
        applyHeader(content, endsSilence, arrival);
        applyPayload(content.sections(), arrival.nowMillis);
      } else {
        applyForeignHeader(content, arrival);
      }
    }
  }

  private void applyProbe(PathProbe probe, Arrival arrival) {
    if (peer.paths.recordProbe(probe, arrival.pair, arrival.activeMillis)) {
      boolean wasSlow = peer.isSlow();
      followSelectedPath(arrival.nowMillis, arrival.activeMillis);
      // The peer has discarded this session, whose backlog would fill its slow bearer.
      if (!wasSlow
          && peer.isSlow()
          && peer.identity.isConfirmed()
          && !Objects.equals(lastArrivalPair, peer.getPair())
          && !context.isSessionIrreplaceable().test(peer.id)) {
        restartSession();
      }
    }
    if (arrival.pair.equals(peer.getPair())) {
      peer.route.recordProbe(arrival.nowMillis);
    }
    // A peer that is about to move to another fast path keeps its roles.
    if (!arrival.pair.equals(BearerPair.PRIMARY)
        && peer.paths.getKbps(arrival.pair) >= AccessLink.SLOW_KBPS
        && !peer.detector.isSilent()
        && arrival.nowMillis - lastHeardMillis < TimeBase.VOTE_BOUND_MILLIS) {
      peer.detector.recordHeard(true, arrival.activeMillis);
    }
  }

  /** Moves the session to the selected path. Returns whether that is another one. */
  boolean followSelectedPath(long nowMillis, long activeMillis) {
    if (!peer.followSelectedPath(nowMillis)) {
      return false;
    }
    context.counters().pathChanges.add(1);
    peer.detector.restartExpectation(activeMillis);
    session.outbound.markLost(Long.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE);
    session.feedback.repeatStatus();
    session.cancelRepairs();
    if (peer.detector.getSharedInterest() != null) {
      session.feedback.requestAcknowledgement(nowMillis);
    }
    return true;
  }

  /** Exchanges nothing with the peer until {@code endMillis}, and then starts a new session. */
  void suspendUntil(long endMillis) {
    resumptionMillis = endMillis;
  }

  boolean isSuspended() {
    return resumptionMillis != NOT_SUSPENDED;
  }

  void resumeIfDue(BooleanSupplier hasLostFastPosts, long nowMillis, long activeMillis) {
    if (activeMillis >= resumptionMillis) {
      resumptionMillis = NOT_SUSPENDED;
      if (followSelectedPath(nowMillis, activeMillis)) {
        peer.detector.forgetContact(!peer.isSlow() && hasLostFastPosts.getAsBoolean());
      }
      restartSession();
      session.feedback.requestAcknowledgement(nowMillis);
      if (!peer.hasWorkingPath()) {
        peer.route.setIntermediate(context.intermediateSelector().applyAsInt(peer.id));
      }
    }
  }

  /** Applies what a datagram of another session tells about the path. */
  private void applyForeignHeader(SessionDatagram datagram, Arrival arrival) {
    if (datagram.flags().hearsPeerDirectly()) {
      // Otherwise the handshake with a restarted peer would keep using a failed intermediate.
      peer.route.setIntermediate(Route.DIRECT);
    }
    peer.path.recordForeignArrival(arrival.wireBytes);
  }

  /** The handshake would keep this post's backlog flowing into the slow link for a round trip. */
  private boolean reportsRateFall(SessionDatagram datagram, Arrival arrival) {
    PeerStatus status = datagram.sections().status();
    return status != null
        && status.linkKbps() < AccessLink.SLOW_KBPS
        && (!peer.isSlow() || peer.wasFastAfter(arrival.nowMillis - TimeBase.VOTE_BOUND_MILLIS));
  }

  /** Reports a replaced session and delivers completed messages. */
  void notifyListener(LinkListener listener) {
    if (mustRestart) {
      restartSession();
    }
    if (hasUnreportedReset) {
      hasUnreportedReset = false;
      listener.onSessionReset(peer.id);
    }
    for (var message = session.inbound.pollMessage();
        message != null;
        message = session.inbound.pollMessage()) {
      listener.onMessage(peer.id, message.channel(), message.bytes());
    }
  }

  /** Makes the next {@link #notifyListener} call {@link #restartSession}. */
  void requestRestart() {
    mustRestart = true;
  }

  /** Discards the session and its queues, as a restart of this post would. */
  void restartSession() {
    peer.identity.restartSession();
    replaceSession();
  }

  void runTimers(long nowMillis, long activeMillis) {
    peer.pacer.refillTokens(nowMillis, peer.getGrantedKbps());
    peer.detector.updateSuspicion(
        session.outbound.hasUnacknowledged(), peer.isPathSlow(), activeMillis);
    if (peer.detector.isSilent()) {
      peer.route.setIntermediate(Route.DIRECT);
    }
    session.detectTimeout(nowMillis);
    updatePathQuality(activeMillis);
    if ((pendingOffer != null || mustSendIds) && nowMillis >= nextAnswerMillis) {
      nextAnswerMillis = nowMillis + MIN_ANSWER_INTERVAL_MILLIS * peer.detector.getIntervalFactor();
      if (pendingOffer != null) {
        peer.transmitDatagram(pendingOffer, answerIntermediateId);
      }
      if (mustSendIds) {
        session.transmitIds(answerIntermediateId, nowMillis);
      }
      pendingOffer = null;
      mustSendIds = false;
    }
  }

  private void updatePathQuality(long activeMillis) {
    // What a fall of a link's rate has dropped needs seconds for its retransmission.
    boolean expectsProgress = !peer.detector.isSilent() && peer.detector.getIntervalFactor() == 1;
    peer.progress.updateQuality(
        expectsProgress && session.outbound.hasUnacknowledged()
            ? session.outbound.getFirstUnacknowledged()
            : 0,
        expectsProgress && session.inbound.hasGap() ? session.inbound.getFirstMissing() : 0,
        peer.path.getRoundTripMillis(),
        activeMillis);
  }

  /** Returns whether the datagram belongs to the session that is current afterwards. */
  private boolean applyVerdict(
      SessionIdentity.Verdict verdict, @Nullable SessionIds ids, boolean isOffer, Arrival arrival) {
    switch (verdict) {
      case CURRENT -> {
        return true;
      }
      case ADOPTED, REPLACED -> {
        if (verdict == SessionIdentity.Verdict.REPLACED) {
          replaceSession();
        }
        session.feedback.requestAcknowledgement(arrival.nowMillis);
        return true;
      }
      case OFFER -> {
        // If both sides hold a stale session, only the answer to an offer returns a candidate id.
        if (pendingOffer == null || isOffer) {
          pendingOffer = peer.identity.createOffer(Objects.requireNonNull(ids));
        }
      }
      case IDENTIFY -> mustSendIds = true;
      case RESTART -> mustRestart = true;
      case IGNORE -> {}
    }
    // The direct path may be cut in one direction only, so a forwarded datagram decides the way
    // back.
    answerIntermediateId =
        arrival.intermediateId != Route.DIRECT
            ? arrival.intermediateId
            : peer.route.getIntermediateId();
    context.counters().droppedDatagrams.add(1);
    return false;
  }

  private void applyHeader(SessionDatagram datagram, boolean endsSilence, Arrival arrival) {
    long nowMillis = arrival.nowMillis;
    int previousIntermediateId = peer.route.getIntermediateId();
    boolean mayBeStale = context.localHealth().isResuming(nowMillis) && peer.path.hasRoundTrip();
    boolean isOnOtherPath =
        arrival.intermediateId == Route.DIRECT && !arrival.pair.equals(peer.getPair());
    boolean changesPath =
        arrival.intermediateId == Route.DIRECT && !arrival.pair.equals(lastArrivalPair);
    long missingCount = peer.path.countMissingBefore(datagram);
    long gapMillis = nowMillis - peer.path.getNewestArrivalMillis();
    // An unmonitored peer is never silent, so only gapMillis shows its outage.
    boolean endsOutage =
        endsSilence
            || mayBeStale
            || changesPath
            || gapMillis > peer.detector.getTimeoutMillis(null);
    context.localHealth().recordArrival(endsOutage ? 0 : missingCount);
    if (mayBeStale || changesPath) {
      peer.path.resetBaselines();
    }
    boolean isNewest = peer.path.recordArrival(datagram, arrival.wireBytes, endsOutage, nowMillis);
    peer.route.recordFlags(datagram.flags(), arrival.intermediateId, isNewest, nowMillis);
    if (isNewest
        && (arrival.intermediateId != lastArrivalId
            || peer.route.getIntermediateId() != previousIntermediateId)) {
      peer.path.recordRouteChange(nowMillis);
    }
    // A monitored peer gets its answer with the next heartbeat.
    if (!datagram.flags().hearsPeer() && peer.detector.getSharedInterest() == null) {
      session.feedback.requestAcknowledgement(nowMillis);
    }
    Acknowledgement acknowledgement = datagram.sections().acknowledgement();
    if (acknowledgement != null) {
      session.outbound.applyAcknowledgement(acknowledgement);
      boolean isDirect =
          arrival.intermediateId == Route.DIRECT && datagram.flags().hearsPeerDirectly();
      peer.paths.recordAnswer(
          arrival.pair,
          isDirect ? acknowledgement.feedback().holdMillis() : Integer.MAX_VALUE,
          arrival.activeMillis);
    }
    if (!isNewest) {
      return;
    }
    // Loss behind a link's queue ends once the rate estimate has fallen.
    boolean isCongested =
        peer.path.getNewestQueueDelayMillis() > RateEstimator.QUEUE_THRESHOLD_MILLIS
            && !context.localHealth().hasReceiveBacklog(arrival.activeMillis);
    peer.progress.recordArrival(isCongested || changesPath ? 0 : missingCount, gapMillis);
    peer.detector.recordFlags(datagram.flags(), arrival.activeMillis);
    if (!datagram.flags().withdrawsConfirmation() && !mayBeStale) {
      peer.lastConfirmedMillis = nowMillis - peer.path.getNewestQueueDelayMillis();
    }
    peer.share.setBacklogPriority(
        datagram.flags().backlogPriority(),
        peer.getAccessLink().isSlow()
            && !peer.isSlow()
            && peer.detector.hasInterest(Links.Interest.PICTURE));
    if (acknowledgement != null && !mayBeStale) {
      long echoedMillis = peer.path.applyFeedback(acknowledgement.feedback(), nowMillis);
      if (echoedMillis != 0) {
        peer.lastAnsweredMillis = Math.max(peer.lastAnsweredMillis, echoedMillis);
        long roundTripMillis = nowMillis - echoedMillis - acknowledgement.feedback().holdMillis();
        peer.progress.recordRoundTrip(Math.max(0, roundTripMillis), nowMillis);
        peer.clocks.recordExchange(
            datagram.timestamp(),
            roundTripMillis,
            context.localHealth().mayHaveDelayedDatagrams(nowMillis, arrival.activeMillis),
            nowMillis);
      }
      long reorderingMillis = Math.min(MAX_REORDERING_MILLIS, peer.path.getDeviationMillis());
      session.outbound.markLost(
          echoedMillis - reorderingMillis, acknowledgement.getCoverageEnd(), Integer.MAX_VALUE);
    }
    PeerStatus status = datagram.sections().status();
    if (status != null && !mayBeStale && !isOnOtherPath) {
      peer.recordStatus(status, nowMillis);
      peer.clocks.recordStatus(status, datagram.timestamp(), nowMillis);
    }
    // The delay of an indirect path says nothing about a queue on this post's link.
    if (mayBeStale
        || changesPath
        || isOnOtherPath
        || arrival.intermediateId != Route.DIRECT
        || lastArrivalId != Route.DIRECT
        || previousIntermediateId != Route.DIRECT) {
      peer.path.resetBaselines();
    }
    lastArrivalId = arrival.intermediateId;
    lastArrivalPair = changesPath ? arrival.pair : lastArrivalPair;
  }

  private void applyPayload(SessionDatagram.Sections sections, long nowMillis) {
    TrafficCounters.Direction received = context.counters().received;
    if (sections.acknowledgement() != null) {
      received.addSection(
          TrafficCounters.Kind.ACKNOWLEDGEMENT,
          SessionDatagram.measureBytes(sections.acknowledgement()::writeTo));
    }
    if (sections.status() != null) {
      received.addSection(
          TrafficCounters.Kind.STATUS, SessionDatagram.measureBytes(sections.status()::writeTo));
    }
    boolean hadGap = session.inbound.hasGap();
    try {
      if (sections.segment() != null) {
        session.inbound.addSegment(sections.segment());
      }
      if (sections.repair() != null) {
        received.addSection(TrafficCounters.Kind.REPAIR, sections.repair().symbol().length);
        session.inbound.addRepair(sections.repair());
      }
    } catch (MalformedDataException exception) {
      // The channel's stream cannot be resynchronized.
      context.counters().malformedDatagrams.add(1);
      mustRestart = true;
    }
    if (sections.segment() != null || session.inbound.hasMessage()) {
      session.feedback.recordSegment(hadGap, session.inbound.hasGap(), nowMillis);
    }
  }

  private void replaceSession() {
    context.counters().sessionResets.add(1);
    session = new Session(context, peer);

    peer.path.resetSession();
    peer.clocks.resetSession();
    if (context.bearers().getCurrent().index > 0) {
      peer.paths.announceBearer();
    }
    mustRestart = false;
    hasUnreportedReset = true;
    pendingOffer = null;
  }
}
