package org.trackpicture.core.ingress;

/**
 * Limits the requests to one peer while its path has a queue. The link's rate estimate needs
 * seconds to follow a fall, and all that is sent beyond the true rate meanwhile ends as unknown.
 */
final class PathThrottle {
  /** A round trip that exceeds its minimum by more than this shows a queue. */
  private static final long MAX_QUEUE_MILLIS = 100;

  /**
   * About 2,500 reports a second, so a queue with another cause does not delay an ordinary load.
   */
  private static final double MIN_KBPS = 250;

  /** Without a queue, the rate grows by this fraction in each round trip. */
  private static final double GROWTH_PER_ROUND_TRIP = 0.35;

  private double rateKbps = Double.POSITIVE_INFINITY;

  /** When the requests sent so far will have left at {@code rateKbps}. */
  private double idleAtMillis;

  private long updatedAtMillis;
  private boolean hasQueue;

  void updateRate(long roundTripMillis, long minRoundTripMillis, long nowMillis) {
    hasQueue = roundTripMillis > minRoundTripMillis + MAX_QUEUE_MILLIS;
    double roundTripCount =
        (double) (nowMillis - updatedAtMillis) / Math.max(1, minRoundTripMillis);
    rateKbps = hasQueue ? MIN_KBPS : rateKbps * (1 + GROWTH_PER_ROUND_TRIP * roundTripCount);
    updatedAtMillis = nowMillis;
  }

  boolean hasQueue() {
    return hasQueue;
  }

  boolean isOpen() {
    return idleAtMillis <= updatedAtMillis + MAX_QUEUE_MILLIS;
  }

  void addBytes(int byteCount) {
    idleAtMillis =
        Math.max(idleAtMillis, (double) updatedAtMillis) + Byte.SIZE * byteCount / rateKbps;
  }
}
