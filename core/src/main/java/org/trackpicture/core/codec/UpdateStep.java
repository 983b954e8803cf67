package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.combineContexts;

import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.RoundingSteps;

/**
 * What the field coders know about an update once its time is coded.
 *
 * @param interval time units since the previous observation, limited to a positive range
 * @param intervalClass a logarithmic class of {@code interval}
 * @param trendInterval the part of {@code interval} for which earlier rates of change hold
 * @param sampleCount intervals that the track's predictors have seen, from 1 up to a limit
 * @param rounding the steps of which the changes are multiples
 */
record UpdateStep(
    int domain,
    int interval,
    int intervalClass,
    int trendInterval,
    int sampleCount,
    RoundingSteps rounding) {
  private static final int MAX_INTERVAL = 1 << 20;
  private static final int MIN_TREND_MILLIS = 10_000;

  /** Describes the next update of the selected track, and stores its interval there. */
  static UpdateStep create(
      StreamState stream, long interval, int domain, int sampleCount, RoundingSteps rounding) {
    int limitedInterval = limitInterval(interval);
    int lastInterval = stream.variables.getVariable(TrackVariables.LAST_INTERVAL);
    stream.variables.setVariable(TrackVariables.LAST_INTERVAL, limitedInterval);
    return new UpdateStep(
        domain,
        limitedInterval,
        classifyInterval(limitedInterval, stream.precision),
        Math.min(
            limitedInterval,
            2 * lastInterval + MIN_TREND_MILLIS / stream.precision.millisPerTimeUnit),
        Math.max(1, sampleCount),
        rounding);
  }

  /** Returns the class of the updates that share the weights of a {@link Regression}. */
  int getContext() {
    int historyClass = sampleCount == 1 ? 2 : Quantizers.toBit(2 * trendInterval < interval);
    return combineContexts(getSensorClass() * 8 + historyClass, intervalClass / 2);
  }

  int getSensorClass() {
    return 2 * domain + Quantizers.toBit(rounding.isNoisy());
  }

  static int limitInterval(long interval) {
    return Math.max(1, Quantizers.limitMagnitude(interval, MAX_INTERVAL));
  }

  static int classifyInterval(int interval, Precision precision) {
    return Quantizers.toOctave(interval * precision.millisPerTimeUnit / 200);
  }
}
