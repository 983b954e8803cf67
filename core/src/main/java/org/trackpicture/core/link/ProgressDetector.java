package org.trackpicture.core.link;

/**
 * Decides whether a path that is not silent makes progress. It fails if it loses a third of the
 * time, if its round trip is too long for a request's deadline, or if a segment is never delivered.
 *
 * <p>Loss comes from datagram numbers, so a pause of either process is not loss.
 */
final class ProgressDetector {
  private static final long NEVER = Long.MAX_VALUE;

  private static final double FAILING_LOSS = 1.0 / 3;
  private static final double RECOVERED_LOSS = FAILING_LOSS / 2;

  /** Two consecutive lost heartbeats. */
  private static final double DOUBTFUL_LOSS = 0.075;

  /** The loss is a moving average over this many samples of full weight. */
  private static final int WINDOW_SAMPLE_COUNT = 24;

  /** A datagram weighs its interval, up to this: the heartbeat interval of a pair. */
  private static final double SAMPLE_MILLIS = 75;

  /** Keeps a single gap below {@link #FAILING_LOSS}. The {@link FailureDetector} judges it. */
  private static final int MAX_GAP_SAMPLE_COUNT = 9;

  /** A forwarded request needs two round trips within 5 s. */
  private static final long MAX_ROUND_TRIP_MILLIS = 2_500;

  /** Four losses of one segment, with those of its repairs, occur on no usable path. */
  private static final int MAX_RETRANSMISSION_COUNT = 4;

  /** The oldest undelivered segment of one direction. */
  private static final class OldestSegment {
    private long sequence;
    private long sinceMillis;

    /** {@code newSequence} is 0 if every segment is delivered. */
    long measureWaitMillis(long newSequence, long nowMillis) {
      if (newSequence == 0 || newSequence != sequence) {
        sequence = newSequence;
        sinceMillis = nowMillis;
      }
      return nowMillis - sinceMillis;
    }
  }

  private final OldestSegment outbound = new OldestSegment();
  private final OldestSegment inbound = new OldestSegment();
  private double lossFraction;
  private boolean isLossy;
  private long lateSinceMillis = NEVER;
  private boolean isLate;
  private PathQuality quality = PathQuality.GOOD;

  /** Records a datagram that follows {@code lostCount} lost ones, all within {@code gapMillis}. */
  void recordArrival(long lostCount, long gapMillis) {
    if (gapMillis > 2 * MAX_ROUND_TRIP_MILLIS) {
      // What was measured before an outage says little about the path after it.
      lossFraction = lostCount == 0 ? lossFraction : RECOVERED_LOSS;
      return;
    }
    double weight = Math.min(1, gapMillis / SAMPLE_MILLIS / (lostCount + 1));
    if (lostCount > 0) {
      double lostWeight = Math.min(MAX_GAP_SAMPLE_COUNT, lostCount * weight);
      lossFraction = 1 - (1 - lossFraction) * StrictMath.exp(-lostWeight / WINDOW_SAMPLE_COUNT);
    }
    lossFraction *= 1 - weight / WINDOW_SAMPLE_COUNT;
    isLossy = lossFraction > (isLossy ? RECOVERED_LOSS : FAILING_LOSS);
  }

  void resetPath() {
    lossFraction = 0;
    isLossy = false;
    lateSinceMillis = NEVER;
    isLate = false;
  }

  /** The samples that waited during a pause arrive at once, so long ones must last. */
  void recordRoundTrip(long roundTripMillis, long nowMillis) {
    lateSinceMillis =
        roundTripMillis > MAX_ROUND_TRIP_MILLIS ? Math.min(lateSinceMillis, nowMillis) : NEVER;
    isLate = nowMillis - MAX_ROUND_TRIP_MILLIS / 2 >= lateSinceMillis;
  }

  /**
   * Takes the sequence numbers of the oldest unacknowledged and the oldest missing segment, each 0
   * if there is none or the peer is silent.
   */
  void updateQuality(
      long unacknowledgedSequence, long missingSequence, long roundTripMillis, long nowMillis) {
    long waitMillis =
        Math.max(
            outbound.measureWaitMillis(unacknowledgedSequence, nowMillis),
            inbound.measureWaitMillis(missingSequence, nowMillis));
    long timeoutMillis = MAX_ROUND_TRIP_MILLIS + MAX_RETRANSMISSION_COUNT * roundTripMillis;
    if (isLossy || isLate || waitMillis > timeoutMillis) {
      quality = PathQuality.FAILING;
    } else if (lossFraction > DOUBTFUL_LOSS
        || lateSinceMillis != NEVER
        || waitMillis > timeoutMillis / 2) {
      quality = PathQuality.DOUBTFUL;
    } else {
      quality = PathQuality.GOOD;
    }
  }

  boolean isLossy() {
    return isLossy;
  }

  PathQuality getQuality() {
    return quality;
  }
}
