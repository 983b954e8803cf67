package org.trackpicture.core.cluster;

import org.trackpicture.core.placement.ShardDemand;

/** Measures the rate of one shard at its owner, and revises it after a lasting change. */
final class ShardRateMeter {
  /** Windows follow cluster time, so that all owners announce a change of the load together. */
  private static final long WINDOW_MILLIS = 5_000;

  private static final double TOLERANCE_FRACTION = 0.3;

  /** A deviation must last this many windows. As many more then give a precise value. */
  private static final int WINDOW_COUNT = 2;

  /** A lower rate overloads nothing, and most pauses and outages of sensors end sooner. */
  private static final int DECREASE_WINDOW_COUNT = 120;

  private int updatesPerSecond;
  private long windowStartMillis;
  private long windowStartIndex;
  private double previousRate;
  private int deviationCount;
  private int windowsUntilRefinement;

  /** {@code updatesPerSecond} is what the previous owner announced. */
  ShardRateMeter(int updatesPerSecond, long logIndex, long clusterTimeMillis) {
    this.updatesPerSecond = updatesPerSecond;
    windowStartIndex = logIndex;
    windowStartMillis = clusterTimeMillis;
  }

  int getUpdatesPerSecond() {
    return updatesPerSecond;
  }

  void recordIndex(long logIndex, long clusterTimeMillis) {
    if (clusterTimeMillis / WINDOW_MILLIS == windowStartMillis / WINDOW_MILLIS) {
      return;
    }
    long elapsedMillis = clusterTimeMillis - windowStartMillis;
    if (elapsedMillis >= WINDOW_MILLIS / 2) {
      addWindow(1000.0 * (logIndex - windowStartIndex) / elapsedMillis);
    }
    windowStartIndex = logIndex;
    windowStartMillis = clusterTimeMillis;
  }

  private void addWindow(double rate) {
    double tolerance = Math.max(ShardDemand.MIN_WEIGHT, TOLERANCE_FRACTION * updatesPerSecond);
    deviationCount = Math.abs(rate - updatesPerSecond) > tolerance ? deviationCount + 1 : 0;
    int requiredCount = rate > updatesPerSecond ? WINDOW_COUNT : DECREASE_WINDOW_COUNT;
    if (deviationCount >= requiredCount || updatesPerSecond == ShardDemand.UNKNOWN_RATE) {
      updatesPerSecond = (int) rate;
      deviationCount = 0;
      windowsUntilRefinement = WINDOW_COUNT;
    } else if (windowsUntilRefinement > 0 && --windowsUntilRefinement == 0) {
      updatesPerSecond = (int) ((rate + previousRate) / 2);
    }
    previousRate = rate;
  }
}
