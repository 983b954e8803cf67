package org.trackpicture.core.codec;

import org.trackpicture.core.track.Precision;

/**
 * What the field coders know about an update once its time is coded.
 *
 * @param interval time units since the previous observation, limited to a positive range
 * @param intervalClass a logarithmic class of {@code interval}
 * @param sampleCount intervals that the track's predictors have seen, from 1 up to a limit
 * @param ignoresHistory true after a long gap
 */
record UpdateStep(
    int domain, int interval, int intervalClass, int sampleCount, boolean ignoresHistory) {
  private static final int MAX_INTERVAL = 1 << 20;
  private static final int GAP_MILLIS = 60_000;

  static UpdateStep create(long interval, int domain, int sampleCount, Precision precision) {
    int limitedInterval = limitInterval(interval);
    return new UpdateStep(
        domain,
        limitedInterval,
        classifyInterval(limitedInterval, precision),
        Math.max(1, sampleCount),
        limitedInterval * precision.millisPerTimeUnit > GAP_MILLIS);
  }

  static int limitInterval(long interval) {
    return Math.max(1, Quantizers.limitMagnitude(interval, MAX_INTERVAL));
  }

  static int classifyInterval(int interval, Precision precision) {
    return Quantizers.toOctave(interval * precision.millisPerTimeUnit / 200);
  }
}
