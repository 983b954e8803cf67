package org.trackpicture.core.link;

import org.jspecify.annotations.Nullable;

/** Measures the round trip, loss and queueing of the path to one peer. */
final class PathMonitor {
  static final int INITIAL_ROUND_TRIP_MILLIS = 700;
  private static final int MAX_ROUND_TRIP_MILLIS = 4000;

  /** Timestamps wrap after 65,536 ms, so an older echo is ambiguous. */
  private static final int MAX_HOLD_MILLIS = 20_000;

  private static final int MIN_ROUND_TRIP_PERIOD_MILLIS = 5000;
  private static final int MIN_REPORT_SPAN_MILLIS = 300;
  private static final int MAX_REPORT_SPAN_MILLIS = 3000;

  final QueueDelayMeter inbound = new QueueDelayMeter();
  final QueueDelayMeter outbound = new QueueDelayMeter();
  private LossAverage inboundLoss = new LossAverage();
  private boolean hasRoundTrip;
  private double roundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
  private double deviationMillis = INITIAL_ROUND_TRIP_MILLIS / 8.0;

  private long previousMinRoundTripMillis = MAX_ROUND_TRIP_MILLIS;
  private long minRoundTripMillis = MAX_ROUND_TRIP_MILLIS;
  private long minRoundTripEndMillis;
  private long routeChangedAtMillis = Long.MIN_VALUE;
  private boolean hasMixedSample;
  private boolean hasRemoteQueue;
  private double outboundLoss;
  private long newestNumber;
  private short newestTimestamp;
  private long newestArrivalMillis;
  private int newestQueueDelayMillis;
  private long receivedBytes;
  private long inboundIntervalBytes;
  private short reportedUnits;
  private short reportTimestamp;
  private long reportArrivalMillis;
  private double outboundKbps;

  /** Forgets what depends on the peer's process. The round trip and the loss belong to the path. */
  void resetSession() {
    newestNumber = 0;
    receivedBytes = 0;
    reportArrivalMillis = 0;
    resetBaselines();
  }

  void resetBaselines() {
    inbound.resetBaseline();
    outbound.resetBaseline();
  }

  /** Forgets what was measured on other bearers. */
  void resetPath(long nowMillis) {
    hasRoundTrip = false;
    roundTripMillis = INITIAL_ROUND_TRIP_MILLIS;
    inboundLoss = new LossAverage();
    outboundLoss = 0;
    reportArrivalMillis = 0;
    resetBaselines();
    recordRouteChange(nowMillis);
  }

  /** The minimum round trip of the previous route would make a longer one look like a queue. */
  void recordRouteChange(long nowMillis) {
    routeChangedAtMillis = nowMillis;
  }

  /**
   * Records an arrival and returns whether {@code datagram} is the newest so far.
   *
   * @param endsOutage whether the datagrams missing before this one fell into an outage, which is
   *     not loss
   */
  boolean recordArrival(
      SessionDatagram datagram, int wireBytes, boolean endsOutage, long nowMillis) {
    receivedBytes += wireBytes;
    inboundIntervalBytes += wireBytes;
    long missingCount = datagram.number() - newestNumber - 1;
    if (missingCount < 0) {
      if (missingCount < -1) {
        inboundLoss.recordLateArrival();
      }
      return false;
    }
    inboundLoss.recordArrival(newestNumber == 0 || endsOutage ? 0 : missingCount);
    newestNumber = datagram.number();
    hasRemoteQueue = datagram.flags().hasReceiveQueue();
    newestTimestamp = datagram.timestamp();
    newestArrivalMillis = nowMillis;
    newestQueueDelayMillis =
        inbound.addDelay((short) (nowMillis - datagram.timestamp()), nowMillis);
    return true;
  }

  /** Records a datagram that used the downlink, but belongs to another session. */
  void recordForeignArrival(int wireBytes) {
    inboundIntervalBytes += wireBytes;
  }

  /** Returns null before the session's first datagram. */
  @Nullable PathFeedback createFeedback(long nowMillis) {
    return newestNumber == 0
        ? null
        : new PathFeedback(
            newestTimestamp,
            (int) Math.min(MAX_HOLD_MILLIS, nowMillis - newestArrivalMillis),
            (short) (receivedBytes / PathFeedback.UNIT_BYTES),
            (int) Math.round(getInboundLoss() * 100));
  }

  /** Applies the newest datagram's feedback. Returns the send time of the echoed datagram, or 0. */
  long applyFeedback(PathFeedback feedback, long nowMillis) {
    measureOutboundRate(feedback.receivedUnits(), nowMillis);
    outboundLoss = Math.min(1, feedback.lossPercent() / 100.0);
    if (feedback.holdMillis() >= MAX_HOLD_MILLIS) {
      return 0;
    }
    long elapsedMillis = (nowMillis - feedback.echoedTimestamp()) & 0xFFFF;

    outbound.addDelay(
        (short) (newestTimestamp - feedback.holdMillis() - feedback.echoedTimestamp()), nowMillis);
    long sampleMillis = Math.max(0, elapsedMillis - feedback.holdMillis());

    addRoundTrip(Math.min(MAX_ROUND_TRIP_MILLIS, sampleMillis));
    if (nowMillis >= minRoundTripEndMillis) {
      minRoundTripEndMillis = nowMillis + MIN_ROUND_TRIP_PERIOD_MILLIS;
      previousMinRoundTripMillis = minRoundTripMillis;
      minRoundTripMillis = MAX_ROUND_TRIP_MILLIS;
    }
    // The echoed datagram took the previous route, so this sample holds only until the next.
    if (nowMillis - elapsedMillis <= routeChangedAtMillis || hasMixedSample) {
      previousMinRoundTripMillis = MAX_ROUND_TRIP_MILLIS;
      minRoundTripMillis = MAX_ROUND_TRIP_MILLIS;
    }
    hasMixedSample = nowMillis - elapsedMillis <= routeChangedAtMillis;
    minRoundTripMillis = Math.min(minRoundTripMillis, sampleMillis);

    return nowMillis - elapsedMillis;
  }

  /** Returns how many datagrams lie between the newest one and {@code datagram}. */
  long countMissingBefore(SessionDatagram datagram) {
    return newestNumber == 0 ? 0 : datagram.number() - newestNumber - 1;
  }

  long getNewestArrivalMillis() {
    return newestArrivalMillis;
  }

  boolean hasRoundTrip() {
    return hasRoundTrip;
  }

  long getRoundTripMillis() {
    return Math.max(1, Math.round(roundTripMillis));
  }

  @Nullable PathMeasurement getMeasurement() {
    return hasRoundTrip
        ? new PathMeasurement(
            Math.min(previousMinRoundTripMillis, minRoundTripMillis),
            (getInboundLoss() + outboundLoss) / 2)
        : null;
  }

  long getDeviationMillis() {
    return Math.round(deviationMillis);
  }

  int getNewestQueueDelayMillis() {
    return newestQueueDelayMillis;
  }

  double getInboundLoss() {
    return inboundLoss.getFraction();
  }

  /** Returns the rate at which the peer last reported receiving from this post. */
  double getOutboundKbps() {
    return outboundKbps;
  }

  double getOutboundLoss() {
    return outboundLoss;
  }

  QueueDelayMeter.Interval finishInboundInterval(long elapsedMillis) {
    double inboundKbps = (double) inboundIntervalBytes * Byte.SIZE / elapsedMillis;
    inboundIntervalBytes = 0;
    return inbound.finishInterval(inboundKbps, getInboundLoss());
  }

  /**
   * Congestion also drops feedback, so the last reported rate stands in for a missing one. Delay
   * and loss that the peer sees from all of its senders do not arise on this post's uplink.
   */
  QueueDelayMeter.Interval finishOutboundInterval(long nowMillis) {
    QueueDelayMeter.Interval interval =
        outbound.finishInterval(
            nowMillis - reportArrivalMillis > MAX_REPORT_SPAN_MILLIS ? 0 : outboundKbps,
            outboundLoss);
    return hasRemoteQueue && interval.queueDelayMillis() != QueueDelayMeter.NO_SAMPLE
        ? new QueueDelayMeter.Interval(0, interval.deliveredKbps(), 0)
        : interval;
  }

  private void measureOutboundRate(short receivedUnits, long nowMillis) {
    int spanMillis = (newestTimestamp - reportTimestamp) & 0xFFFF;
    boolean isContinuous =
        reportArrivalMillis > 0 && nowMillis - reportArrivalMillis <= MAX_REPORT_SPAN_MILLIS;
    if (isContinuous && spanMillis < MIN_REPORT_SPAN_MILLIS) {
      return;
    }
    double receivedBits =
        (double) ((receivedUnits - reportedUnits) & 0xFFFF) * PathFeedback.UNIT_BYTES * Byte.SIZE;
    outboundKbps = isContinuous ? receivedBits / spanMillis : 0;
    reportedUnits = receivedUnits;
    reportTimestamp = newestTimestamp;
    reportArrivalMillis = nowMillis;
  }

  /** A pause of either process inflates samples, so they are clipped, and lower ones weigh more. */
  private void addRoundTrip(long sampleMillis) {
    if (!hasRoundTrip) {
      hasRoundTrip = true;
      roundTripMillis = (double) sampleMillis;
      deviationMillis = sampleMillis / 8.0;
      return;
    }
    double errorMillis = Math.min(sampleMillis - roundTripMillis, roundTripMillis + 50);
    roundTripMillis += errorMillis / (errorMillis < 0 ? 4 : 8);
    deviationMillis += (Math.abs(errorMillis) - deviationMillis) / 8;
  }
}
