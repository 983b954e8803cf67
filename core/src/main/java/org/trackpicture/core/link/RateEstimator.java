package org.trackpicture.core.link;

import java.util.ArrayDeque;
import java.util.List;
import org.trackpicture.core.host.Counters;
import org.trackpicture.core.host.Network;

/**
 * Estimates the rate of one direction of this post's access link. A queue that most peers see at
 * once is on that link, and while it stands the delivered rate is the link's rate. Loss without a
 * queue is not congestion. Afterwards the estimate rises, slowly near the measured rate and then
 * ever faster, until a queue forms again or it reaches the configured rate.
 */
final class RateEstimator {
  static final int QUEUE_THRESHOLD_MILLIS = 80;

  private static final int LONG_QUEUE_MILLIS = 800;
  private static final double SEVERE_LOSS_FRACTION = 0.08;
  private static final int MIN_DELAY_RISE_MILLIS = 10;
  private static final int SEVERE_RISING_INTERVAL_COUNT = 4;

  /** With a queue, this much loss means that it overflows. */
  private static final double OVERFLOW_LOSS_FRACTION = 0.3;

  /** With a queue and some loss, so does a fall of the delivered rate to this fraction. */
  private static final double COLLAPSE_RATE_FRACTION = 0.4;

  /** A train of the {@link CapacityMeter} delays the other datagrams for less than this. */
  private static final int TRAIN_QUEUE_MILLIS = 1_000;

  /** Counts as a queue by itself, in case the delay baseline was taken while the queue was full. */
  private static final double COLLAPSE_LOSS_FRACTION = 0.6;

  /**
   * At the configured rate, a queue that does not overflow must stand this long; shorter ones are
   * bursts.
   */
  private static final int STANDING_QUEUE_MILLIS = 1500;

  /**
   * A fast link delivers a burst at a fast rate, so a full queue at a slow rate needs only this.
   */
  private static final int STANDING_SLOW_QUEUE_MILLIS = 1000;

  private static final int MIN_FULL_QUEUE_MILLIS = 3 * QUEUE_THRESHOLD_MILLIS;

  /** A delay that persists this long while the link is underused is propagation, not a queue. */
  private static final int PROPAGATION_EVIDENCE_MILLIS = 2000;

  /** So is a delay that stays constant for this long without heavy loss. */
  private static final int CONSTANT_DELAY_EVIDENCE_MILLIS = 4000;

  private static final int CONSTANT_DELAY_TOLERANCE_MILLIS = 25;

  private static final double UNDERUSE_FRACTION = 0.9;

  /** A degraded link that is used less than this gives no evidence for a higher rate. */
  private static final double PROBING_USE_FRACTION = 0.7;

  private static final int SAMPLE_COUNT = 12;
  private static final int MIN_DEGRADED_SAMPLE_COUNT = 5;
  private static final double DRAIN_FRACTION = 0.85;

  /** A relay fills most of a radio that has no queue. */
  private static final double FULL_RADIO_FRACTION = 0.95;

  private static final double GROWTH_PER_CUBIC_SECOND = 0.002;

  /** Feedback takes seconds, so a degraded link passes its measured rate slowly. */
  private static final double DEGRADED_GROWTH_PER_SECOND = 0.025;

  /** The cubic growth of a degraded link starts this much later. */
  private static final int DEGRADED_DELAY_SECONDS = 6;

  private static final int MIN_KBPS = 64;

  /** One interval, summed over the peers. */
  private record Summary(
      double deliveredKbps,
      boolean hasQueue,
      boolean hasLongQueue,
      double lossFraction,
      double meanDelayMillis) {}

  private final int configuredKbps;
  private final Counters.Counter congestionEvents;
  private final QueueTrend trend = new QueueTrend();

  /** The latest delivered rates under the current queue. */
  private final ArrayDeque<Double> samplesKbps = new ArrayDeque<>();

  /** Half of the rate before the current queue. */
  private double episodeFloorKbps;

  /** The average delivered rate of the latest intervals without a queue. */
  private double unqueuedKbps;

  private double rateKbps;
  private double bottleneckKbps;
  private double previousDelayMillis;
  private int risingIntervalCount;
  private boolean isSevere;

  /**
   * Whether a fast link has its configured rate, and the estimate is lower only to drain a queue.
   */
  private boolean isDrainingFastLink;

  private long queueMillis;

  /** The bits delivered in {@link #queueMillis}. */
  private double queueBits;

  /** The queueing delay that has lasted for {@link #constantDelayMillis}. */
  private double referenceDelayMillis;

  private long constantDelayMillis;
  private long underuseMillis;
  private long millisSinceCongestion;

  RateEstimator(int configuredKbps, Counters.Counter congestionEvents) {
    this.configuredKbps = configuredKbps;
    this.congestionEvents = congestionEvents;
    rateKbps = configuredKbps;
  }

  double getRateKbps() {
    return rateKbps;
  }

  /** Returns the rate that decides whether the link is slow. */
  double getMeasuredKbps() {
    return isDrainingFastLink ? Math.max(rateKbps, AccessLink.SLOW_KBPS) : rateKbps;
  }

  /** Replaces the estimate by one from another source. It then rises as after a queue. */
  void setRateKbps(double newRateKbps) {
    rateKbps = Math.min(configuredKbps, newRateKbps);
    bottleneckKbps = rateKbps / DRAIN_FRACTION;
    isDrainingFastLink = false;
    millisSinceCongestion = 0;
    queueMillis = 0;
    underuseMillis = 0;
    samplesKbps.clear();
  }

  /**
   * Takes one interval of every peer. Returns whether the delay baselines are obsolete.
   *
   * @param isTestable whether a {@link CapacityMeter} decides when a slow link is fast again
   */
  boolean updateEstimate(
      List<QueueDelayMeter.Interval> intervals, long elapsedMillis, boolean isTestable) {
    Summary summary = summarizeIntervals(intervals);
    // The loss is a slow average, which passes its limit about 1 s after the rate has fallen.
    boolean overflows =
        summary.lossFraction > OVERFLOW_LOSS_FRACTION
            || (summary.lossFraction > SEVERE_LOSS_FRACTION
                && rateKbps >= AccessLink.SLOW_KBPS
                && summary.deliveredKbps < COLLAPSE_RATE_FRACTION * unqueuedKbps);
    unqueuedKbps += summary.hasQueue ? 0 : (summary.deliveredKbps - unqueuedKbps) / 4;
    queueMillis = summary.hasQueue ? queueMillis + elapsedMillis : 0;
    queueBits = queueMillis > elapsedMillis ? queueBits : 0;
    queueBits += summary.deliveredKbps * elapsedMillis;
    updateSeverity(summary);
    updateConstantDelay(summary, elapsedMillis);
    // A link that is offered more than it carries keeps queueing, or drops. A longer route does
    // not.
    if (summary.hasQueue
        && !isSevere
        && rateKbps == configuredKbps
        && constantDelayMillis == queueMillis
        && queueBits / queueMillis
            < (configuredKbps < AccessLink.SLOW_KBPS ? FULL_RADIO_FRACTION : DRAIN_FRACTION)
                * rateKbps) {
      return constantDelayMillis >= CONSTANT_DELAY_EVIDENCE_MILLIS;
    }
    if (summary.hasQueue
        && isDegraded()
        && queueMillis < TRAIN_QUEUE_MILLIS
        && summary.deliveredKbps < rateKbps * DRAIN_FRACTION) {
      return false;
    }
    if (summary.hasQueue && (overflows || rateKbps < configuredKbps || isQueueStanding(summary))) {
      if (samplesKbps.isEmpty()) {
        congestionEvents.add(1);
        episodeFloorKbps = rateKbps / 2;
      }
      reduceRate(summary, overflows);
      // On a fast link, a few losses already suggest that the delay is a full queue.
      double maxLossFraction =
          rateKbps < AccessLink.SLOW_KBPS ? OVERFLOW_LOSS_FRACTION : SEVERE_LOSS_FRACTION / 2;
      underuseMillis =
          summary.lossFraction < maxLossFraction
                  && summary.deliveredKbps < UNDERUSE_FRACTION * bottleneckKbps
              ? underuseMillis + elapsedMillis
              : 0;
    } else {
      samplesKbps.clear();
      underuseMillis = 0;
      if (!isTestable || !isDegraded()) {
        raiseRate(elapsedMillis, configuredKbps, 0);
      } else if (rateKbps < bottleneckKbps
          || summary.deliveredKbps > PROBING_USE_FRACTION * rateKbps) {
        raiseRate(elapsedMillis, AccessLink.SLOW_KBPS - 1, DEGRADED_DELAY_SECONDS);
      }
    }
    if (underuseMillis < PROPAGATION_EVIDENCE_MILLIS
        && constantDelayMillis < CONSTANT_DELAY_EVIDENCE_MILLIS) {
      return false;
    }
    // A rate that was measured before this delay appeared still holds.
    bottleneckKbps = 2 * episodeFloorKbps / DRAIN_FRACTION;
    rateKbps = Math.min(configuredKbps, 2 * episodeFloorKbps);
    queueMillis = 0;
    underuseMillis = 0;
    samplesKbps.clear();
    return true;
  }

  private boolean isQueueStanding(Summary summary) {
    boolean dropsAtSlowRate =
        configuredKbps >= AccessLink.SLOW_KBPS
            && queueBits / queueMillis < AccessLink.SLOW_KBPS
            && summary.meanDelayMillis > MIN_FULL_QUEUE_MILLIS
            && summary.lossFraction > SEVERE_LOSS_FRACTION;
    return queueMillis >= (dropsAtSlowRate ? STANDING_SLOW_QUEUE_MILLIS : STANDING_QUEUE_MILLIS);
  }

  /** Returns whether the last interval had a queue on most paths. */
  boolean hasQueue() {
    return queueMillis > 0;
  }

  /** Returns whether a direction that is configured as fast is measured as slow. */
  boolean isDegraded() {
    return configuredKbps >= AccessLink.SLOW_KBPS && getMeasuredKbps() < AccessLink.SLOW_KBPS;
  }

  /**
   * A busy machine or another route also adds delay, but a saturated link drops or keeps queueing.
   */
  private void updateSeverity(Summary summary) {
    boolean isRising =
        summary.hasQueue && summary.meanDelayMillis >= previousDelayMillis + MIN_DELAY_RISE_MILLIS;
    risingIntervalCount = isRising ? risingIntervalCount + 1 : 0;
    previousDelayMillis = summary.meanDelayMillis;
    trend.addInterval(summary.meanDelayMillis, summary.deliveredKbps);
    boolean isBelowFastRate =
        rateKbps >= AccessLink.SLOW_KBPS && summary.deliveredKbps < AccessLink.SLOW_KBPS;
    isSevere =
        summary.hasQueue
            && (isSevere
                || summary.hasLongQueue
                || (isBelowFastRate && trend.isGrowingAtConstantRate())
                || summary.lossFraction > SEVERE_LOSS_FRACTION
                || risingIntervalCount >= SEVERE_RISING_INTERVAL_COUNT);
  }

  private void updateConstantDelay(Summary summary, long elapsedMillis) {
    // An interval of only full datagrams has their transmission time as an extra delay.
    int datagramMillis = Network.MAX_DATAGRAM_BYTES * Byte.SIZE / configuredKbps;
    if (!summary.hasQueue || summary.lossFraction > SEVERE_LOSS_FRACTION) {
      constantDelayMillis = 0;
    } else if (queueMillis == elapsedMillis
        || Math.abs(summary.meanDelayMillis - referenceDelayMillis)
            > CONSTANT_DELAY_TOLERANCE_MILLIS + datagramMillis) {
      referenceDelayMillis = summary.meanDelayMillis;
      constantDelayMillis = elapsedMillis;
    } else {
      constantDelayMillis += elapsedMillis;
    }
  }

  private void reduceRate(Summary summary, boolean overflows) {
    // An overflowing link is saturated, so its latest rate supersedes the earlier ones.
    while (samplesKbps.size() >= (overflows ? 2 : SAMPLE_COUNT)) {
      samplesKbps.removeFirst();
    }
    samplesKbps.addLast(summary.deliveredKbps);
    double[] sortedKbps = samplesKbps.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    bottleneckKbps = Math.max(getFloorKbps(overflows), sortedKbps[(sortedKbps.length - 1) * 3 / 4]);
    // One interval of a radio holds only 8 datagrams, so the first sample can be 20% too low.
    double meanKbps = queueBits / queueMillis;
    if ((!isSevere || configuredKbps < AccessLink.SLOW_KBPS) && isConfiguredRate(meanKbps)) {
      bottleneckKbps = Math.max(bottleneckKbps, meanKbps);
    }
    isDrainingFastLink =
        getMeasuredKbps() >= AccessLink.SLOW_KBPS && isConfiguredRate(bottleneckKbps);
    millisSinceCongestion = 0;
    rateKbps = Math.min(configuredKbps, bottleneckKbps * DRAIN_FRACTION);
  }

  /** A radio delivers so few datagrams that two losses in a second take a tenth of its rate. */
  private boolean isConfiguredRate(double deliveredKbps) {
    return deliveredKbps
        >= (configuredKbps < AccessLink.SLOW_KBPS ? DRAIN_FRACTION : UNDERUSE_FRACTION)
            * configuredKbps;
  }

  private double getFloorKbps(boolean overflows) {
    // Trains do not count as delivered, so a few samples of a degraded link can be near zero.
    boolean isDoubtful =
        isDegraded()
            && 2 * episodeFloorKbps < AccessLink.SLOW_KBPS
            && !overflows
            && samplesKbps.size() < MIN_DEGRADED_SAMPLE_COUNT;
    return Math.max(
        MIN_KBPS, isDoubtful ? 1.5 * episodeFloorKbps : isSevere ? 0 : episodeFloorKbps);
  }

  private void raiseRate(long elapsedMillis, int maxKbps, int delaySeconds) {
    if (isConfiguredRate(bottleneckKbps)) {
      // The link has its configured rate; the queue came from senders that overlapped.
      rateKbps = configuredKbps;
    } else if (rateKbps < configuredKbps) {
      millisSinceCongestion += elapsedMillis;
      double seconds = millisSinceCongestion / 1000.0;
      double linearTerm = delaySeconds == 0 ? 0 : seconds * DEGRADED_GROWTH_PER_SECOND;
      double growth =
          StrictMath.exp(
              Math.max(
                  linearTerm, GROWTH_PER_CUBIC_SECOND * StrictMath.pow(seconds - delaySeconds, 3)));
      rateKbps = Math.min(maxKbps, bottleneckKbps * DRAIN_FRACTION * growth);
    }
  }

  private Summary summarizeIntervals(List<QueueDelayMeter.Interval> intervals) {
    int sampledCount = 0;
    int queuedCount = 0;
    int longQueuedCount = 0;
    double lossSum = 0;
    double delaySumMillis = 0;
    double deliveredKbps = 0;
    for (QueueDelayMeter.Interval interval : intervals) {
      deliveredKbps += interval.deliveredKbps();
      if (interval.queueDelayMillis() != QueueDelayMeter.NO_SAMPLE) {
        sampledCount++;
        // The loss of the fall to a slow rate stays in the averages long after its queue is gone.
        queuedCount +=
            interval.queueDelayMillis() > QUEUE_THRESHOLD_MILLIS
                    || (interval.lossFraction() > COLLAPSE_LOSS_FRACTION && !isDegraded())
                ? 1
                : 0;
        longQueuedCount += interval.queueDelayMillis() > LONG_QUEUE_MILLIS ? 1 : 0;
        lossSum += interval.lossFraction();
        delaySumMillis += interval.queueDelayMillis();
      }
    }
    return new Summary(
        deliveredKbps,
        2 * queuedCount > sampledCount,
        2 * longQueuedCount > sampledCount,
        lossSum / Math.max(1, sampledCount),
        delaySumMillis / Math.max(1, sampledCount));
  }
}
