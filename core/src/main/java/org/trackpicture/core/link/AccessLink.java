package org.trackpicture.core.link;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.host.BearerPair;
import org.trackpicture.core.host.Network;

/**
 * One of this post's bearers: its measured rates, the pacing of its uplink and the division of its
 * downlink.
 */
final class AccessLink {
  /** Below this rate, bytes matter more than milliseconds. */
  static final int SLOW_KBPS = 1000;

  /** Below this rate, repairs would displace the traffic of a post with all of its roles. */
  static final int MIN_REPAIR_KBPS = 2500;

  private static final int INTERVAL_MILLIS = 400;

  /** Keeps the modem's queue empty despite clock error and handshakes. */
  private static final double PACING_FRACTION = 0.99;

  private static final double BUSY_FRACTION = 0.7;
  private static final double FULL_FRACTION = 0.88;

  /** Above this much sustained other traffic, repairs would fill the rest of an uplink. */
  private static final double NO_REPAIRS_FRACTION = 0.68;

  /** Weight of one interval in the sustained load, so that a takeover's burst keeps its repairs. */
  private static final double SUSTAINED_WEIGHT = 0.15;

  /** With fewer senders, a queue on most paths can be that of one sender's uplink. */
  private static final int MIN_SHARED_QUEUE_PEER_COUNT = 4;

  private static final int MAX_SHORT_BYTES = 200;
  private static final double HEADER_FRACTION = 0.15;
  private static final int TYPICAL_HEADER_BYTES = Network.OVERHEAD_BYTES + 26;

  /**
   * Feedback on the uplink is late and incomplete for this long after the link has become slow, and
   * its sessions are new. Meanwhile the uplink keeps its estimate, or takes that of a slow
   * downlink.
   */
  private static final int FEEDBACK_RECOVERY_MILLIS = 6000;

  /** The part of the uplink in which an overdue picture precedes logs and requests. */
  private static final double RESERVED_PICTURE_FRACTION = 0.25;

  /** Background transfers and the repairs of logs fill the uplink up to this fraction. */
  private static final double SUSTAINED_LIMIT_FRACTION = 0.8;

  /** A near post's uplink is often at that limit, and a mirror then takes about 40 s. */
  private static final double MIN_BACKGROUND_FRACTION = 0.15;

  final int index;
  final int configuredKbps;
  final UplinkScheduler scheduler = new UplinkScheduler(this);
  final Pacer reservedPicturePacer = new Pacer();

  /** The peers whose traffic this bearer paces. */
  final List<Peer> peers = new ArrayList<>();

  private final Network network;
  private final TrafficCounters counters;
  private final RateEstimator uplink;
  private final RateEstimator downlink;
  private final Pacer pacer = new Pacer();
  private long intervalStartMillis;
  private long feedbackRecoveryEndMillis = Long.MIN_VALUE;
  private boolean hasReceiveBacklog;
  private long intervalSentBytes;
  private long intervalRepairBytes;
  private int intervalOneWayCount;
  private long intervalBackgroundBytes;
  private long nextBackgroundMillis = Long.MIN_VALUE;
  private double uplinkUtilization;

  /** The utilization without background transfers. It rises at once, and falls slowly. */
  private double foregroundUtilization;

  private double sustainedUtilization;
  private double sustainedUtilizationWithoutRepairs;
  private int activePeerCount;
  private boolean isTestable;
  private boolean hasShares;

  AccessLink(
      Network network, int index, TrafficCounters counters, int configuredKbps, long nowMillis) {

    this.network = network;
    this.index = index;
    this.configuredKbps = configuredKbps;
    this.counters = counters;
    uplink = new RateEstimator(configuredKbps, counters.congestionEvents);
    downlink = new RateEstimator(configuredKbps, counters.congestionEvents);
    intervalStartMillis = nowMillis;
  }

  int getMeasuredKbps() {
    return (int) Math.min(uplink.getMeasuredKbps(), downlink.getMeasuredKbps());
  }

  double getUplinkKbps() {
    return uplink.getRateKbps() * PACING_FRACTION;
  }

  double getDownlinkKbps() {
    return downlink.getRateKbps() * PACING_FRACTION;
  }

  boolean isSlow() {
    return getMeasuredKbps() < SLOW_KBPS;
  }

  /** Returns whether a link that is configured as fast was measured as slow. */
  boolean isDegraded() {
    return uplink.isDegraded() || downlink.isDegraded();
  }

  /** Sets whether a degraded link stays slow until {@link #restoreRate}. */
  void setTestable(boolean isTestable) {
    this.isTestable = isTestable;
  }

  /** Applies the rate that a {@link CapacityMeter} has measured. */
  void restoreRate(double rateKbps) {
    uplink.setRateKbps(Math.max(rateKbps, uplink.getRateKbps()));
    downlink.setRateKbps(Math.max(rateKbps, downlink.getRateKbps()));
    feedbackRecoveryEndMillis = Long.MIN_VALUE;
  }

  long getIntervalSentBytes() {
    return intervalSentBytes;
  }

  /** Returns whether datagrams wait on the downlink or in the host, and not at one sender. */
  boolean hasReceiveQueue() {
    return hasReceiveBacklog
        || (downlink.hasQueue() && activePeerCount >= MIN_SHARED_QUEUE_PEER_COUNT);
  }

  boolean isUplinkBusy() {
    return uplinkUtilization > BUSY_FRACTION;
  }

  boolean isUplinkFullForLong() {
    return sustainedUtilization > SUSTAINED_LIMIT_FRACTION;
  }

  boolean hasSpareUplink() {
    return isSlow()
        ? !isDegraded() && uplinkUtilization <= BUSY_FRACTION
        : uplinkUtilization <= FULL_FRACTION
            && sustainedUtilizationWithoutRepairs <= NO_REPAIRS_FRACTION;
  }

  /**
   * Returns the fraction of the uplink that is in sustained use without repairs, unless it is busy.
   */
  double getUplinkLoad() {
    return isUplinkBusy() ? uplinkUtilization : sustainedUtilizationWithoutRepairs;
  }

  boolean canSendBackground(long nowMillis) {
    return nowMillis >= nextBackgroundMillis;
  }

  void recordBackgroundBytes(int byteCount, long nowMillis) {
    double fraction =
        Math.max(MIN_BACKGROUND_FRACTION, SUSTAINED_LIMIT_FRACTION - foregroundUtilization);
    nextBackgroundMillis = nowMillis + (long) (byteCount * Byte.SIZE / fraction / getUplinkKbps());
    intervalBackgroundBytes += byteCount;
  }

  void countRepair(int byteCount) {
    intervalRepairBytes += byteCount;
  }

  /**
   * Returns the interval between one peer's datagrams that keeps all headers within their budget.
   */
  long getHeaderLimitedIntervalMillis() {
    return Math.round(
        activePeerCount * TYPICAL_HEADER_BYTES * Byte.SIZE / (HEADER_FRACTION * getUplinkKbps()));
  }

  boolean isOpen(boolean isUrgent) {
    return pacer.isOpen(isUrgent);
  }

  /** Sends {@code datagram} to the next hop and returns its wire bytes. */
  int transmitDatagram(int postId, int remoteBearer, byte[] datagram) {
    network.sendDatagram(postId, new BearerPair(index, remoteBearer), datagram);
    return recordTransmission(datagram);
  }

  boolean tryTransmitOneWay(int postId, int remoteBearer, byte[] datagram) {
    // A short answer, as in a bootstrap, must also leave a link that stays busy.
    boolean isDue = datagram.length <= MAX_SHORT_BYTES && intervalOneWayCount == 0;
    if (!(hasSpareUplink() || isDue) || !isOpen(true)) {
      return false;
    }
    intervalOneWayCount++;
    counters.sent.addChunk(Channel.REQUEST, datagram.length);
    if (index == 0 && remoteBearer == 0) {
      network.sendOneWayDatagram(postId, datagram);
      recordTransmission(datagram);
    } else {
      transmitDatagram(postId, remoteBearer, datagram);
    }
    return true;
  }

  private int recordTransmission(byte[] datagram) {
    int wireBytes = datagram.length + Network.OVERHEAD_BYTES;
    pacer.consumeTokens(wireBytes);
    intervalSentBytes += wireBytes;
    counters.sent.finishDatagram(datagram.length);
    return wireBytes;
  }

  /** Offers what an overdue relay was using to the other peers, among which is its backup. */
  void releaseOverdueShares(long activeMillis) {
    for (Peer peer : isSlow() ? peers : List.<Peer>of()) {
      if (peer.detector.isOverdue(activeMillis)) {
        releaseShare(peer);
      }
    }
  }

  void releaseShare(Peer peer) {
    if (peer.share.releaseUsage()) {
      divideDownlink();
    }
  }

  void updateRates(boolean hasReceiveBacklog, long nowMillis) {
    this.hasReceiveBacklog = hasReceiveBacklog;
    pacer.refillTokens(nowMillis, getUplinkKbps());
    reservedPicturePacer.refillTokens(nowMillis, RESERVED_PICTURE_FRACTION * getUplinkKbps());

    long elapsedMillis = nowMillis - intervalStartMillis;
    if (!hasShares && !isSlow()) {
      peers.forEach(peer -> peer.share.recordUsage(0, true));
      divideDownlink();
    }
    if (elapsedMillis < INTERVAL_MILLIS) {
      return;
    }
    List<QueueDelayMeter.Interval> inboundIntervals = new ArrayList<>();
    List<QueueDelayMeter.Interval> outboundIntervals = new ArrayList<>();
    for (Peer peer : peers) {
      QueueDelayMeter.Interval inbound = peer.path.finishInboundInterval(elapsedMillis);
      inboundIntervals.add(inbound);
      outboundIntervals.add(peer.path.finishOutboundInterval(nowMillis));
      // The traffic of a discarded session ends before the peer reads its share. All peers of a
      // starting fast post send it their snapshots together, as silent peers do.
      peer.share.recordUsage(
          peer.identity.isConfirmed() ? inbound.deliveredKbps() : 0,
          peer.detector.isSilent() || !(isSlow() || peer.path.hasRoundTrip()));
    }
    // Datagrams that waited for a paused or overloaded process say nothing about the link.
    boolean isMeasurable = elapsedMillis < 2 * INTERVAL_MILLIS && !hasReceiveBacklog;
    boolean wasDegraded = isDegraded();
    if (isMeasurable && downlink.updateEstimate(inboundIntervals, elapsedMillis, isTestable)) {
      peers.forEach(peer -> peer.path.inbound.resetBaseline());
    }
    if (isMeasurable
        && nowMillis >= feedbackRecoveryEndMillis
        && uplink.updateEstimate(outboundIntervals, elapsedMillis, isTestable)) {
      peers.forEach(peer -> peer.path.outbound.resetBaseline());
    }
    if (isDegraded() && !wasDegraded) {
      feedbackRecoveryEndMillis = nowMillis + FEEDBACK_RECOVERY_MILLIS;
    }
    if (nowMillis < feedbackRecoveryEndMillis && downlink.isDegraded()) {
      uplink.setRateKbps(downlink.getRateKbps());
    }
    divideDownlink();
    uplinkUtilization = (double) intervalSentBytes * Byte.SIZE / elapsedMillis / getUplinkKbps();
    activePeerCount =
        (int) inboundIntervals.stream().filter(interval -> interval.deliveredKbps() > 0).count();
    double repairFraction = (double) intervalRepairBytes / Math.max(1, intervalSentBytes);
    sustainedUtilizationWithoutRepairs +=
        SUSTAINED_WEIGHT
            * (uplinkUtilization * (1 - repairFraction) - sustainedUtilizationWithoutRepairs);
    sustainedUtilization += SUSTAINED_WEIGHT * (uplinkUtilization - sustainedUtilization);
    double foreground =
        uplinkUtilization * (1 - (double) intervalBackgroundBytes / Math.max(1, intervalSentBytes));
    foregroundUtilization +=
        (foreground > foregroundUtilization ? 1 : SUSTAINED_WEIGHT)
            * (foreground - foregroundUtilization);
    intervalBackgroundBytes = 0;
    intervalRepairBytes = 0;
    intervalOneWayCount = 0;
    intervalSentBytes = 0;
    intervalStartMillis = nowMillis;
  }

  /** Peers that move here together get equal shares, because all have a backlog. */
  void admitPeer(Peer peer) {
    peers.add(peer);
    peer.share.resetUsage();
    divideDownlink();
  }

  private void divideDownlink() {
    hasShares = true;
    DownlinkShare.divideCapacity(
        peers.stream().map(peer -> peer.share).toList(), getDownlinkKbps());
  }
}
