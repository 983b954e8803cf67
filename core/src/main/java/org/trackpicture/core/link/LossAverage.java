package org.trackpicture.core.link;

/** An exponential moving average of the fraction of datagrams that are lost. */
final class LossAverage {
  private static final double GAIN = 1.0 / 64;

  private double fraction;

  double getFraction() {
    return fraction;
  }

  /** Records a datagram before which {@code missingCount} were lost, if that is positive. */
  void recordArrival(long missingCount) {
    if (missingCount > 0) {
      fraction = 1 - (1 - fraction) * StrictMath.pow(1 - GAIN, (double) missingCount);
    }
    fraction *= 1 - GAIN;
  }

  /** Records a reordered datagram, which was counted as lost when its successor arrived. */
  void recordLateArrival() {
    fraction = Math.max(0, fraction - GAIN);
  }
}
