package org.trackpicture.core.link;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Network;

/** One session's streams, and the timers that decide when a datagram is sent. */
final class Session {
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int CONTROL_REPEAT_DELAY_MILLIS = 20;
  private static final int MAX_SLOW_REPEAT_BYTES = 400;
  private static final int MIN_PROBE_INTERVAL_MILLIS = 250;
  private static final int INDIRECT_PROBE_INTERVAL_MILLIS = 700;
  private static final int BACKLOG_HOLD_MILLIS = 1000;
  private static final int QUEUE_TARGET_MILLIS = 50;
  private static final int MAX_QUEUE_TARGET_BYTES = 256 * 1024;
  private static final int MIN_WINDOW_BYTES = 64 * 1024;
  private static final int MAX_WINDOW_BYTES = 4 * 1024 * 1024;

  /** A radio's frames nearly fill a segment. Waiting for the next one would split that in two. */
  static final int MAX_SLOW_UNUSED_BYTES = Segment.MAX_PAYLOAD_BYTES / 8;

  /** Segments of higher channels that precede each overdue picture segment of one session. */
  private static final int SEGMENTS_PER_PICTURE_SEGMENT = 3;

  /**
   * Six times a probe, so that the probes between one post and all others leave room for answers.
   */
  private static final int PROBE_SPACING_BITS = 5_000;

  private record Repeat(Segment segment, long dueMillis) {}

  final SegmentReceiver inbound;
  final SegmentSender outbound;
  final FeedbackSchedule feedback;
  private final LinkContext context;
  private final Peer peer;
  private final DatagramComposer composer;
  private final ArrayDeque<Repeat> repeats = new ArrayDeque<>();
  private long lastSentMillis = NEVER;
  private long lastSegmentMillis = NEVER;
  private long lastTimeoutMillis = NEVER;
  private long lastRouteProbeMillis = NEVER;
  private Channel backlogPriority = Channel.PICTURE;
  private long backlogMillis;
  private long pictureWaitStartMillis = NEVER;
  private int segmentsSincePicture;

  Session(LinkContext context, Peer peer) {
    this.context = context;
    this.peer = peer;
    inbound = new SegmentReceiver(context.counters(), context.maxMessageBytes().getAsInt());
    outbound = new SegmentSender(context.counters());
    feedback = new FeedbackSchedule(peer);
    composer = new DatagramComposer(context, peer, inbound, outbound, feedback);
  }

  /** Returns the room in a short queue, which the uplink or the peer's share drains. */
  int getSendCapacityBytes(Channel channel) {
    if (isBlocked(channel)) {
      return 0;
    }
    double rateKbps =
        Math.min(peer.getGrantedKbps(), peer.getAccessLink().scheduler.getFairShareKbps());
    double targetBytes =
        Math.max(
            Segment.MAX_PAYLOAD_BYTES,
            Math.min(MAX_QUEUE_TARGET_BYTES, rateKbps / Byte.SIZE * QUEUE_TARGET_MILLIS));
    return (int) Math.max(0, targetBytes - outbound.getBacklogBytes(channel));
  }

  private boolean isBlocked(Channel channel) {
    return peer.detector.isSilent() || !outbound.isWindowOpen(channel, getWindowBytes());
  }

  /** See {@link Links#getImmediateCapacityBytes}. */
  int getImmediateCapacityBytes(long nowMillis) {
    double uplinkKbps = peer.getAccessLink().scheduler.getFairShareKbps();
    double balanceBytes =
        peer.pacer.getBalanceBytes(nowMillis) * Math.min(1, uplinkKbps / peer.getGrantedKbps());
    // A backup cannot continue a stream to which the relay has added a frame after the request.
    if (balanceBytes < 0
        || peer.isUnheard
        || !peer.meshPictureLimit.isOpen(nowMillis)
        || isBlocked(Channel.PICTURE)) {
      return 0;
    }
    long segmentCount =
        1 + (long) balanceBytes / (Network.MAX_DATAGRAM_BYTES + Network.OVERHEAD_BYTES);
    // Whole segments of the other channels do not count, because the picture has a reserved share.
    long otherBytes = outbound.getQueuedBytes() - outbound.getQueuedBytes(Channel.PICTURE);
    long usedBytes =
        outbound.getBacklogBytes(Channel.PICTURE)
            + (otherBytes < Segment.MAX_PAYLOAD_BYTES ? otherBytes : 0);
    return (int) Math.max(0, segmentCount * Segment.MAX_PAYLOAD_BYTES - usedBytes);
  }

  /**
   * Retransmits the oldest segment if it is overdue. Its acknowledgement reveals any other loss.
   */
  void detectTimeout(long nowMillis) {
    outbound.recordSilence(peer.detector.isSilent(), nowMillis);
    if (!outbound.hasUnacknowledged() || peer.detector.isSilent()) {
      return;
    }
    long roundTripMillis = peer.path.getRoundTripMillis();
    long timeoutMillis =
        roundTripMillis
            + 4 * peer.path.getDeviationMillis()
            + 20
            + feedback.getMaxDelayMillis(peer.detector.isPeerLazy());
    if (nowMillis - lastTimeoutMillis >= timeoutMillis / 3
        && outbound.markLost(nowMillis - timeoutMillis, Long.MAX_VALUE, 1) > 0) {
      lastTimeoutMillis = nowMillis;
    }
  }

  /**
   * Sends one segment of {@code priority} if the pacers and the window allow it. Returns whether it
   * did.
   */
  boolean transmitSegment(Channel priority, long nowMillis) {
    boolean isControl = priority == Channel.CONTROL;
    boolean isSilent = peer.detector.isSilent();
    boolean holdsPicture = !peer.meshPictureLimit.isOpen(nowMillis);
    boolean isAheadOfShare = !isControl && canOvertakeShare(priority, nowMillis);
    if ((isSilent && !isControl) || !(isAheadOfShare || isPacerOpen(isControl))) {
      return false;
    }
    // A retransmission that waits for seconds on a full uplink makes the path count as failing.
    Channel lowestLostPriority = peer.isInBackupMesh() ? Channel.PICTURE : priority;
    Segment segment = isSilent ? null : outbound.pollLost(lowestLostPriority, nowMillis);
    if (segment != null) {
      retransmitSegment(segment, nowMillis);
    } else if (outbound.hasQueuedBytes(priority)
        && !(priority == Channel.PICTURE && holdsPicture)
        && (isControl || isSegmentDue(nowMillis))
        && outbound.isWindowOpen(priority, getWindowBytes())) {
      if (outbound.getQueuedBytes(Channel.PICTURE) > 0) {
        composer.recordPictureSent(nowMillis);
      }
      long pictureBytes = outbound.getQueuedBytes(Channel.PICTURE);
      // Control segments stay small, because they are sent twice.
      segment =
          outbound.createSegment(
              priority,
              isControl
                  ? priority
                  : isAheadOfShare || holdsPicture ? Channel.REQUEST : Channel.PICTURE,
              nowMillis);
      peer.meshPictureLimit.addBytes(
          pictureBytes - outbound.getQueuedBytes(Channel.PICTURE), nowMillis);
      transmitDatagram(segment, null, nowMillis);
      // A repair of this segment alone would be a third copy.
      if (!isRepeated(segment, priority)
          || segment.sequence() > outbound.getFirstUnacknowledged()) {
        composer.protectSegment(segment, priority, nowMillis);
      }
      lastSegmentMillis = isControl ? lastSegmentMillis : nowMillis;
      transmitDueRepair(nowMillis);
    } else {
      return false;
    }
    if (priority == Channel.PICTURE || !outbound.hasPictureBacklog()) {
      pictureWaitStartMillis = NEVER;
      segmentsSincePicture = 0;
    } else {
      segmentsSincePicture++;
    }
    if (isRepeated(segment, priority)) {
      repeats.addLast(new Repeat(segment, nowMillis + CONTROL_REPEAT_DELAY_MILLIS));
    }
    return true;
  }

  /** Returns for how long the picture has waited, or 0 if it is not its turn or cannot be sent. */
  long measurePictureDelayMillis(long nowMillis) {
    if (!outbound.hasPictureBacklog()) {
      return 0;
    }
    if (pictureWaitStartMillis == NEVER) {
      pictureWaitStartMillis = nowMillis;
    }
    boolean isTurn =
        segmentsSincePicture >= SEGMENTS_PER_PICTURE_SEGMENT
            || outbound.getQueuedBytes() == outbound.getQueuedBytes(Channel.PICTURE);
    return isTurn
            && !peer.detector.isSilent()
            && isPacerOpen(false)
            && outbound.isWindowOpen(Channel.PICTURE, getWindowBytes())
        ? nowMillis - pictureWaitStartMillis
        : 0;
  }

  /** Sends what no segment carried: repeats, repairs, acknowledgements, heartbeats and probes. */
  void transmitMaintenance(long nowMillis) {
    while (!repeats.isEmpty() && repeats.getFirst().dueMillis <= nowMillis) {
      Segment segment = repeats.removeFirst().segment;
      if (segment.sequence() >= outbound.getFirstUnacknowledged() && isPacerOpen(true)) {
        retransmitSegment(segment, nowMillis);
      }
    }
    if (isPacerOpen(true)) {
      transmitDueRepair(nowMillis);
    }
    if (isHeartbeatDue(nowMillis) || feedback.isAcknowledgementDue(nowMillis)) {
      transmitDatagram(null, null, nowMillis);
    }
    if (peer.detector.isSilent()) {
      probeIntermediate(nowMillis);
    } else if (!peer.route.isDirect()
        && lastSentMillis > lastRouteProbeMillis
        && nowMillis - lastRouteProbeMillis >= MIN_PROBE_INTERVAL_MILLIS) {
      lastRouteProbeMillis = nowMillis;
      peer.transmitDatagram(context.bearers().createProbe(false), Route.DIRECT);
    }
  }

  /** The segments in flight on a failed path are sent again, so their repairs would be waste. */
  void cancelRepairs() {
    repeats.clear();
    composer.cancelRepairs();
  }

  /** Answers a datagram of another session with this session's ids. */
  void transmitIds(int intermediateId, long nowMillis) {
    peer.transmitDatagram(
        composer.composeDatagram(null, null, createFlags(nowMillis), true, nowMillis),
        intermediateId);
  }

  /** Second copies of a vote among many radios would fill the proposer's link for seconds. */
  private boolean isRepeated(Segment segment, Channel priority) {
    return priority == Channel.CONTROL
        && (!peer.isSlow() || !peer.getAccessLink().isSlow())
        && !peer.detector.isSilent()
        && (!peer.isPathSlow() || segment.payload().length <= MAX_SLOW_REPEAT_BYTES);
  }

  /**
   * In a small share of a radio's downlink, one picture datagram would delay each hop of a commit
   * by most of a second. A few entries or requests take the place of a heartbeat or an
   * acknowledgement, which is sent anyway.
   */
  private boolean canOvertakeShare(Channel priority, long nowMillis) {
    return priority != Channel.PICTURE
        && peer.isSlow()
        && 4 * peer.getGrantedKbps() < peer.getLinkKbps()
        && (isHeartbeatDue(nowMillis) || feedback.isAcknowledgementDue(nowMillis))
        && peer.pacer.getWaitMillis() > getPackingIntervalMillis()
        && peer.pacer.isOpen(true)
        && peer.getAccessLink().isOpen(true)
        && outbound.getQueuedBytes() - outbound.getQueuedBytes(Channel.PICTURE)
            <= MAX_SLOW_REPEAT_BYTES;
  }

  private boolean isPacerOpen(boolean isUrgent) {
    // Among many radios, heartbeats alone can use up the share of a peer's downlink.
    return (peer.pacer.isOpen(isUrgent) || (isUrgent && peer.isInBackupMesh()))
        && peer.getAccessLink().isOpen(isUrgent);
  }

  private boolean isSegmentDue(long nowMillis) {
    boolean isLazy =
        peer.detector.isLocalLazy()
            && outbound.getQueuedBytes() == outbound.getQueuedBytes(Channel.LOG);
    return nowMillis - lastSegmentMillis
            >= (isLazy ? feedback.getMaxDelayMillis(true) : getPackingIntervalMillis())
        || (isLazy && feedback.isAcknowledgementDue(nowMillis))
        || outbound.getQueuedBytes()
            >= Segment.MAX_PAYLOAD_BYTES - (peer.isSlow() ? MAX_SLOW_UNUSED_BYTES : 8)
        || isHeartbeatDue(nowMillis);
  }

  private long getPackingIntervalMillis() {
    long headerLimitedMillis = peer.getAccessLink().getHeaderLimitedIntervalMillis();
    return peer.isPathSlow() || outbound.getQueuedBytes() > outbound.getQueuedBytes(Channel.REQUEST)
        ? BatchingPolicy.getSegmentIntervalMillis(peer.isSlow(), headerLimitedMillis)
        : BatchingPolicy.getRequestIntervalMillis(
            peer.path.getRoundTripMillis(), headerLimitedMillis);
  }

  private boolean isHeartbeatDue(long nowMillis) {
    if (peer.detector.isSilent()) {
      return nowMillis - lastSentMillis >= getProbeIntervalMillis();
    }
    Links.Interest interest = peer.detector.getSharedInterest();
    return interest != null
        && nowMillis - lastSentMillis >= peer.detector.getHeartbeatIntervalMillis(interest);
  }

  /**
   * A silent peer may still hear this post, so a monitored one keeps getting heartbeats at their
   * usual rate.
   */
  private int getProbeIntervalMillis() {
    Links.Interest interest = peer.detector.getSharedInterest();
    // The partners that a failover has left behind would take a third of a radio.
    if (interest != null && (peer.detector.wasEverHeard() || peer.getAccessLink().index == 0)) {
      return peer.detector.getHeartbeatIntervalMillis(interest);
    }
    int pathKbps = Math.min(peer.getLinkKbps(), peer.getAccessLink().getMeasuredKbps());
    return Math.max(
        peer.getAccessLink().isSlow() ? 2000 : 500,
        context.postCount().getAsInt() * PROBE_SPACING_BITS / Math.max(1, pathKbps));
  }

  private void probeIntermediate(long nowMillis) {
    if (nowMillis - lastRouteProbeMillis
        < Math.max(INDIRECT_PROBE_INTERVAL_MILLIS, 2 * getProbeIntervalMillis())) {
      return;
    }
    lastRouteProbeMillis = nowMillis;
    int intermediateId = context.intermediateSelector().applyAsInt(peer.id);
    if (intermediateId != Route.DIRECT) {
      transmitIds(intermediateId, nowMillis);
    }
  }

  /** On a slow path, a repair gets a datagram of its own only from capacity that would be idle. */
  private void transmitDueRepair(long nowMillis) {
    if (peer.isPathSlow()
        && (!isPacerOpen(false) || outbound.getQueuedBytes() >= Segment.MAX_PAYLOAD_BYTES / 2)) {
      return;
    }
    Repair repair = composer.pollDueRepair(nowMillis);
    if (repair != null) {
      transmitDatagram(null, repair, nowMillis);
    }
  }

  private void retransmitSegment(Segment segment, long nowMillis) {
    context
        .counters()
        .sent
        .addSection(TrafficCounters.Kind.RETRANSMISSION, segment.payload().length);
    transmitDatagram(segment, null, nowMillis);
  }

  private void transmitDatagram(
      @Nullable Segment segment, @Nullable Repair repair, long nowMillis) {
    lastSentMillis = nowMillis;
    peer.transmitDatagram(
        composer.composeDatagram(
            segment, repair, createFlags(nowMillis), !peer.identity.isConfirmed(), nowMillis),
        peer.route.getIntermediateId());
  }

  private PeerFlags createFlags(long nowMillis) {
    boolean isSilent = peer.detector.isSilent();
    return new PeerFlags(
        peer.detector.getLocalInterest(),
        !isSilent && !peer.isUnheard,
        isSilent ? peer.route.hearsProbes(nowMillis) : peer.route.hearsDirectly(nowMillis),
        updateBacklogPriority(nowMillis),
        peer.getAccessLink().hasReceiveQueue(),
        nowMillis <= peer.withdrawalEndMillis,
        peer.detector.isPeerLazy());
  }

  private Channel updateBacklogPriority(long nowMillis) {
    Channel priority = outbound.getBacklogPriority();
    if (priority.compareTo(backlogPriority) <= 0
        || nowMillis - backlogMillis > BACKLOG_HOLD_MILLIS) {
      backlogPriority = priority;
      backlogMillis = nowMillis;
    }
    return backlogPriority;
  }

  private long getWindowBytes() {
    double rateKbps = Math.min(peer.getGrantedKbps(), peer.getAccessLink().getUplinkKbps());
    return (long)
        Math.max(
            MIN_WINDOW_BYTES,
            Math.min(
                MAX_WINDOW_BYTES, 2 * rateKbps / Byte.SIZE * (peer.path.getRoundTripMillis() + 2)));
  }
}
