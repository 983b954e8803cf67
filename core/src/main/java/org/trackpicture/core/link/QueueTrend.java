package org.trackpicture.core.link;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * Recognizes a link that is offered slightly more than it carries: its delay grows too slowly to
 * show between two intervals, while it delivers a constant rate. A change of route raises the delay
 * only once, and a busy machine delivers unevenly.
 */
final class QueueTrend {
  private static final int BLOCK_COUNT = 3;
  private static final int BLOCK_INTERVAL_COUNT = 3;
  private static final int INTERVAL_COUNT = BLOCK_COUNT * BLOCK_INTERVAL_COUNT;
  private static final int MIN_BLOCK_RISE_MILLIS = 10;

  /** The highest rate of an interval, relative to the lowest, that counts as constant. */
  private static final double MAX_RATE_RATIO = 1.3;

  private final double[] delaysMillis = new double[INTERVAL_COUNT];
  private final double[] ratesKbps = new double[INTERVAL_COUNT];

  void addInterval(double delayMillis, double deliveredKbps) {
    appendValue(delaysMillis, delayMillis);
    appendValue(ratesKbps, deliveredKbps);
  }

  boolean isGrowingAtConstantRate() {
    for (int block = 1; block < BLOCK_COUNT; block++) {
      if (findMinDelayMillis(block) < findMinDelayMillis(block - 1) + MIN_BLOCK_RISE_MILLIS) {
        return false;
      }
    }
    DoubleSummaryStatistics rates = Arrays.stream(ratesKbps).summaryStatistics();
    return rates.getMax() <= MAX_RATE_RATIO * rates.getMin();
  }

  private double findMinDelayMillis(int block) {
    int startIndex = block * BLOCK_INTERVAL_COUNT;
    return Arrays.stream(delaysMillis, startIndex, startIndex + BLOCK_INTERVAL_COUNT)
        .min()
        .orElseThrow();
  }

  private static void appendValue(double[] values, double value) {
    System.arraycopy(values, 1, values, 0, values.length - 1);
    values[values.length - 1] = value;
  }
}
