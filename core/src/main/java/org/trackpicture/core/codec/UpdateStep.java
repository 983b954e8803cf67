package org.trackpicture.core.codec;

import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;

/**
 * What the field coders know about an update once its time is coded.
 *
 * @param context the class of the updates that share the weights of a {@link Regression}
 * @param lengthClass 1 if the interval is long enough for a large part of a manoeuvre, else 0
 * @param interval time units since the previous observation, limited to a positive range
 * @param trendInterval the part of {@code interval} for which earlier rates of change hold
 * @param intervalRatio the factor by which the last change would continue
 * @param sampleCount intervals that the track's predictors have seen, from 1 up to a limit
 * @param rounding the steps of which the changes are multiples
 */
record UpdateStep(
    int domain,
    int context,
    int lengthClass,
    float interval,
    float trendInterval,
    float intervalRatio,
    int sampleCount,
    RoundingSteps rounding) {
  static final int SENSOR_CLASS_COUNT = 2 * Domain.values().length;
  static final int INTERVAL_CLASS_COUNT = 12;
  static final int CONTEXT_COUNT = SENSOR_CLASS_COUNT * 3 * INTERVAL_CLASS_COUNT / 2;

  private static final int MAX_INTERVAL = 1 << 20;
  private static final int MAX_INTERVAL_RATIO = 4;
  private static final int MIN_LONG_INTERVAL_CLASS = 5;

  /** A rate of change holds for twice the track's last interval, plus this time. */
  private static final int MIN_TREND_MILLIS = 10_000;

  static UpdateStep create(
      long unlimitedInterval,
      float lastMillis,
      int sampleCount,
      int domain,
      RoundingSteps rounding,
      Precision precision) {
    int interval = limitInterval(unlimitedInterval);
    float unitMillis = precision.millisPerTimeUnit;
    int trendInterval =
        Math.min(interval, (int) ((2 * lastMillis + MIN_TREND_MILLIS) / unitMillis));
    int historyClass = sampleCount <= 1 ? 2 : Quantizers.toBit(2 * trendInterval < interval);
    int intervalClass = classifyInterval(interval, precision);
    return new UpdateStep(
        domain,
        ((classifySensor(domain, rounding) * 3 + historyClass) * INTERVAL_CLASS_COUNT
                + intervalClass)
            / 2,
        (MIN_LONG_INTERVAL_CLASS - 1 - intervalClass) >>> 31,
        interval,
        trendInterval,
        Quantizers.limitReal(trendInterval * unitMillis / (lastMillis + 1), MAX_INTERVAL_RATIO),
        Math.max(1, sampleCount),
        rounding);
  }

  static int limitInterval(long interval) {
    return Math.max(1, Quantizers.limitMagnitude(interval, MAX_INTERVAL));
  }

  static int classifyInterval(int interval, Precision precision) {
    return Math.min(
        INTERVAL_CLASS_COUNT - 1,
        Quantizers.toOctave(interval * precision.millisPerTimeUnit / 200));
  }

  static int classifySensor(int domain, RoundingSteps rounding) {
    return 2 * domain + Quantizers.toBit(rounding.isNoisy());
  }
}
