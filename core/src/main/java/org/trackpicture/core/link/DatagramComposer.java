package org.trackpicture.core.link;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.host.Network;
import org.trackpicture.core.host.TimeBase;
import org.trackpicture.core.wire.ByteWriter;

/** Fills one session's datagrams: the segment first, then whatever else is useful and fits. */
final class DatagramComposer {
  private static final int MAX_SECTION_HEADER_BYTES = 9;

  /** Below this round trip, a retransmission is as fast as a repair. */
  private static final int MIN_REPAIR_ROUND_TRIP_MILLIS = 40;

  /** On a slower link, repair datagrams would take the capacity that results and logs need. */
  private static final int MIN_REPAIRED_KBPS = 128;

  /** A repair of a segment up to this size costs about as much as its datagram's headers twice. */
  private static final int MAX_SMALL_SEGMENT_BYTES = 200;

  /** A share this small means that other senders use most of the peer's downlink. */
  private static final double BUSY_SHARE_FRACTION = 0.3;

  private static final int MIN_REPAIR_INTERVAL_MILLIS = 40;
  private static final int MAX_REPAIR_INTERVAL_MILLIS = 280;

  /** The fraction of the uplink in other traffic near which the longest interval applies. */
  private static final double FEWEST_REPAIRS_LOAD = 0.5;

  /** Lets a repair wait for the next heartbeat of an idle picture stream. */
  private static final int SHARING_TIMEOUT_MILLIS = 115;

  private static final double HIGH_LOSS_FRACTION = 0.06;

  /** If all senders use more of a radio's downlink, the picture has no room for repairs. */
  private static final double MAX_REPAIRED_SHARE_FRACTION = 0.5;

  /** Adds a repair to each datagram of a steady stream, whose interval is at least 90 ms. */
  private static final RepairEncoder.Timing RADIO_TIMING = new RepairEncoder.Timing(90, 150);

  /** From this round trip, retransmissions to a radio can put its picture over 2 s behind. */
  private static final int MIN_LONG_ROUND_TRIP_MILLIS = 500;

  /** Takes up to a fifth of 256 kbit/s, and restores three segments within such a round trip. */
  private static final RepairEncoder.Timing LONG_PATH_TIMING =
      new RepairEncoder.Timing(180, 210, 900);

  /** Leaves more of the link to a post that is catching up after a fall of its rate. */
  private static final RepairEncoder.Timing RATE_DROP_TIMING =
      new RepairEncoder.Timing(250, 300, 900);

  /** Exceeds the interval of the frames of an idle stream. */
  private static final int PICTURE_TIMEOUT_MILLIS = 1_000;

  /** Exceeds the interval of an owner's batches. */
  private static final int LOG_TIMEOUT_MILLIS = 150;

  /** After a link's rate has fallen, its post catches up, and its measured loss is obsolete. */
  private static final int RATE_DROP_RECOVERY_MILLIS = 20_000;

  private final LinkContext context;
  private final Peer peer;
  private final SegmentReceiver inbound;
  private final SegmentSender outbound;
  private final FeedbackSchedule feedback;
  private RepairEncoder encoder = new RepairEncoder();
  private long nextNumber = 1;
  private long pictureEndMillis = Long.MIN_VALUE;
  private long logEndMillis = Long.MIN_VALUE;

  /** A full segment shows a backlog before the peer has reported the higher rate. */
  private long backlogEndMillis = Long.MIN_VALUE;

  private int freeBytes;

  DatagramComposer(
      LinkContext context,
      Peer peer,
      SegmentReceiver inbound,
      SegmentSender outbound,
      FeedbackSchedule feedback) {
    this.context = context;
    this.peer = peer;
    this.inbound = inbound;
    this.outbound = outbound;
    this.feedback = feedback;
  }

  /** Includes a segment that was just sent for the first time in the following repairs. */
  void protectSegment(Segment segment, Channel priority, long nowMillis) {
    if (priority == Channel.LOG) {
      logEndMillis = nowMillis + LOG_TIMEOUT_MILLIS;
    }
    if (segment.payload().length >= Segment.MAX_PAYLOAD_BYTES - Session.MAX_SLOW_UNUSED_BYTES) {
      backlogEndMillis = nowMillis + TimeBase.HEARTBEAT_MILLIS;
    }
    boolean isProtected =
        switch (context.lossRecovery()) {
          case RETRANSMISSION -> false;
          case FORWARD_ERROR_CORRECTION -> true;
          case AUTOMATIC ->
              (peer.getLinkKbps() >= AccessLink.MIN_REPAIR_KBPS || hasSpareRelayLink(nowMillis))
                  && peer.path.getRoundTripMillis() >= MIN_REPAIR_ROUND_TRIP_MILLIS
                  && hasRoomForRepairs(nowMillis);
        };
    if (isProtected
        && Math.min(peer.getLinkKbps(), peer.getAccessLink().getMeasuredKbps())
            >= MIN_REPAIRED_KBPS) {
      encoder.addSegment(
          segment, nowMillis, peer.path.getOutboundLoss(), getRepairTiming(priority));
    } else if (isLongSlowPath() && nowMillis < pictureEndMillis) {
      boolean isLossObsolete = peer.wasFastAfter(nowMillis - RATE_DROP_RECOVERY_MILLIS);
      encoder.addSegment(
          segment,
          nowMillis,
          isLossObsolete ? 0 : peer.path.getOutboundLoss(),
          isLossObsolete ? RATE_DROP_TIMING : LONG_PATH_TIMING);
    } else if (peer.isPathSlow()
        && !peer.detector.isLocalLazy()
        && context.lossRecovery() == LossRecovery.AUTOMATIC
        && segment.payload().length <= MAX_SMALL_SEGMENT_BYTES) {
      encoder.addSegment(
          segment, nowMillis, peer.path.getOutboundLoss(), RepairEncoder.Timing.SHARED);
    }
  }

  /**
   * Repairs within a share that is in full use would displace data, and the loss of a congested
   * downlink would multiply them. A loss in a log delays every post, so a burst does not end its
   * repairs.
   */
  private boolean hasRoomForRepairs(long nowMillis) {
    AccessLink accessLink = peer.getAccessLink();
    if (peer.isPathSlow()) {
      return accessLink.hasSpareUplink();
    }
    boolean hasSpareShare =
        peer.path.getOutboundKbps() < DownlinkShare.SATURATION_FRACTION * peer.getGrantedKbps();
    return nowMillis < logEndMillis
        ? (hasSpareShare && !accessLink.isUplinkFullForLong()) || accessLink.hasSpareUplink()
        : hasSpareShare && accessLink.hasSpareUplink();
  }

  /** Between two radios, a long round trip comes from a queue, which repairs would lengthen. */
  private boolean isLongSlowPath() {
    return context.lossRecovery() == LossRecovery.AUTOMATIC
        && peer.isSlow()
        && !peer.getAccessLink().isSlow()
        && peer.path.getRoundTripMillis() >= MIN_LONG_ROUND_TRIP_MILLIS;
  }

  void cancelRepairs() {
    encoder = new RepairEncoder();
  }

  void recordPictureSent(long nowMillis) {
    pictureEndMillis = nowMillis + PICTURE_TIMEOUT_MILLIS;
  }

  /** Returns whether this post sends the picture to a radio, and leaves room for repairs. */
  private boolean hasSpareRelayLink(long nowMillis) {
    return nowMillis < pictureEndMillis
        && nowMillis >= backlogEndMillis
        && !peer.wasFastAfter(nowMillis - RATE_DROP_RECOVERY_MILLIS)
        && peer.isSlow()
        && !peer.getAccessLink().isSlow()
        && peer.path.getOutboundKbps() + peer.getLinkKbps() - peer.getGrantedKbps()
            < MAX_REPAIRED_SHARE_FRACTION * peer.getLinkKbps();
  }

  /** Returns a repair if one is worth a datagram of its own. */
  @Nullable Repair pollDueRepair(long nowMillis) {
    return encoder.isDue(nowMillis) ? createRepair(Integer.MAX_VALUE, nowMillis) : null;
  }

  /**
   * A large repair takes only the part of a radio's downlink that segments leave idle. Heartbeats
   * and acknowledgements ignore the pacer, so their repairs could otherwise keep it closed.
   */
  private @Nullable Repair createRepair(int maxSymbolBytes, long nowMillis) {
    return encoder.createRepair(
        nowMillis,
        outbound.getFirstUnacknowledged(),
        peer.isSlow() && !peer.pacer.isIdle()
            ? Math.min(maxSymbolBytes, Repair.LENGTH_BYTES + MAX_SMALL_SEGMENT_BYTES)
            : maxSymbolBytes);
  }

  /**
   * Composes a datagram around {@code segment} or {@code dueRepair}; at most one of them is
   * present.
   */
  SessionDatagram composeDatagram(
      @Nullable Segment segment,
      @Nullable Repair dueRepair,
      PeerFlags flags,
      boolean includesIds,
      long nowMillis) {
    freeBytes =
        Network.MAX_DATAGRAM_BYTES
            - Datagram.Envelope.MAX_HEADER_BYTES
            - (includesIds
                ? SessionDatagram.MAX_HEADER_BYTES
                : SessionDatagram.MAX_TAGGED_HEADER_BYTES)
            - (segment == null ? 0 : MAX_SECTION_HEADER_BYTES + segment.payload().length)
            - (dueRepair == null ? 0 : MAX_SECTION_HEADER_BYTES + dueRepair.symbol().length);
    Acknowledgement acknowledgement = takeAcknowledgement(segment == null, nowMillis);
    PeerStatus status = takeStatus(nowMillis);
    Repair repair = dueRepair;
    if (repair == null && encoder.isUseful(nowMillis)) {
      repair = createRepair(freeBytes - MAX_SECTION_HEADER_BYTES, nowMillis);
    }
    if (repair != null) {
      context.counters().sent.addSection(TrafficCounters.Kind.REPAIR, repair.symbol().length);
      peer.getAccessLink().countRepair(repair.symbol().length);
    }
    SessionIds ids = peer.identity.getIds();
    return new SessionDatagram(
        includesIds ? ids : null,
        ids.computeTag(),
        flags,
        nextNumber++,
        (short) nowMillis,
        new SessionDatagram.Sections(acknowledgement, status, segment, repair));
  }

  private @Nullable Acknowledgement takeAcknowledgement(boolean isForced, long nowMillis) {
    if (!isForced && !feedback.isAcknowledgementUseful(nowMillis)) {
      return null;
    }
    PathFeedback pathFeedback = peer.path.createFeedback(nowMillis);
    Acknowledgement acknowledgement =
        pathFeedback == null ? null : inbound.createAcknowledgement(pathFeedback);
    if (acknowledgement != null
        && !reserveBytes(TrafficCounters.Kind.ACKNOWLEDGEMENT, acknowledgement::writeTo)) {
      return null;
    }
    feedback.recordAcknowledgementSent(nowMillis);
    return acknowledgement;
  }

  private @Nullable PeerStatus takeStatus(long nowMillis) {
    if (!feedback.isStatusUseful(nowMillis)) {
      return null;
    }
    // The receiver takes this for the wall clock at the datagram's timestamp.
    long wallMillis =
        nowMillis + context.clock().getWallMillis() - context.clock().getMonotonicMillis();
    ClockReading reading = context.ownClockReading().get();
    PeerStatus status =
        new PeerStatus(
            peer.share.getKbps(),
            peer.getAccessLink().getMeasuredKbps(),
            wallMillis,
            wallMillis - nowMillis - reading.clusterOffsetMillis(),
            reading.status());
    if (!reserveBytes(TrafficCounters.Kind.STATUS, status::writeTo)) {
      // Full segments must not hold back a change of rate.
      if (!peer.isSlow()) {
        feedback.requestAcknowledgement(nowMillis);
      }
      return null;
    }
    feedback.recordStatusSent(nowMillis);
    return status;
  }

  private boolean reserveBytes(TrafficCounters.Kind kind, Consumer<ByteWriter> sectionWriter) {
    int byteCount = SessionDatagram.measureBytes(sectionWriter);
    if (byteCount > freeBytes) {
      return false;
    }
    freeBytes -= byteCount;
    context.counters().sent.addSection(kind, byteCount);
    return true;
  }

  /**
   * A repair is as large as a segment, so repairs become rarer as the links fill. Logs go to few
   * peers and decide the time of a takeover, so they get theirs early.
   */
  private RepairEncoder.Timing getRepairTiming(Channel priority) {
    if (peer.isSlow()) {
      return RADIO_TIMING;
    }
    boolean isDownlinkBusy = peer.getGrantedKbps() < BUSY_SHARE_FRACTION * peer.getLinkKbps();
    double load = isDownlinkBusy ? 1 : peer.getAccessLink().getUplinkLoad() / FEWEST_REPAIRS_LOAD;
    int intervalMillis =
        (int)
            Math.max(
                MIN_REPAIR_INTERVAL_MILLIS, Math.min(1, 0.1 + load) * MAX_REPAIR_INTERVAL_MILLIS);
    if (priority.compareTo(Channel.LOG) > 0 && peer.path.getOutboundLoss() < HIGH_LOSS_FRACTION) {
      return new RepairEncoder.Timing(intervalMillis, intervalMillis + SHARING_TIMEOUT_MILLIS);
    }
    intervalMillis = Math.max(MIN_REPAIR_INTERVAL_MILLIS, intervalMillis / 3);
    return new RepairEncoder.Timing(intervalMillis, intervalMillis * 3 / 2);
  }
}
