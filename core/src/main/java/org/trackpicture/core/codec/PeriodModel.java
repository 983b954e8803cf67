package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.getGain;
import static org.trackpicture.core.codec.Quantizers.limitReal;

/**
 * Learns the reporting period of the selected track, and how well it predicts. Times are in
 * milliseconds.
 */
final class PeriodModel {
  static final int VARIABLE_COUNT = 6;

  static final int PERIOD_ERROR = TrackVariables.PERIOD_VARIABLES;

  /** The time between the last two states. */
  static final int LAST_INTERVAL = PERIOD_ERROR + 1;

  /** The mean time between two versions, which exceeds the period if reports are missed. */
  static final int MEAN_INTERVAL = PERIOD_ERROR + 2;

  /** The time of the last observation before it was rounded, relative to the centre of its unit. */
  static final int PHASE = PERIOD_ERROR + 3;

  /** The share of recent intervals that were whole seconds, as from a 1 Hz receiver. */
  private static final int WHOLE_SECOND_SHARE = PERIOD_ERROR + 4;

  /**
   * From the low bits to the high: the number of samples, the last version step, the mismatch
   * score.
   */
  private static final int COUNTS = PERIOD_ERROR + 5;

  private static final int COUNT_BITS = 5;
  private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
  private static final int MAX_SAMPLE_COUNT = 24;
  private static final float MAX_ERROR_MILLIS = 900;

  /** The mismatch score at which the last interval replaces the period. */
  private static final int PERIOD_RESET_SCORE = 4;

  private final TrackVariables track;
  private final float unitMillis;

  PeriodModel(StreamState stream) {
    track = stream.variables;
    unitMillis = stream.precision.millisPerTimeUnit;
  }

  int getSampleCount() {
    return track.getVariable(COUNTS) & COUNT_MASK;
  }

  /** Returns how many versions the last state has skipped, up to a limit. */
  int getSkippedCount() {
    return track.getVariable(COUNTS) >> COUNT_BITS & COUNT_MASK;
  }

  /** Returns whether intervals are irregular, but mostly whole seconds. */
  boolean usesWholeSeconds() {
    return track.getReal(WHOLE_SECOND_SHARE) > 0.59f && track.getReal(PERIOD_ERROR) > 50;
  }

  /**
   * Returns the next estimate of {@code period}, after {@code stepCount} versions in {@code
   * millis}.
   */
  float learnInterval(float period, int millis, int stepCount) {
    int sampleCount = getSampleCount();
    int score = track.getVariable(COUNTS) >> (2 * COUNT_BITS);
    float interval = (float) millis / stepCount;
    float newPeriod = interval;
    if (period > 0) {
      int periodCount = Math.max(stepCount, (int) (millis / period + 0.5f));
      learnError(millis - periodCount * period - track.getReal(PHASE), sampleCount);
      boolean isTooShort = interval < 0.73f * (period - unitMillis);
      float lastInterval = track.getReal(LAST_INTERVAL) / (1 + getSkippedCount());
      if (isTooShort) {
        score += sampleCount < MAX_SAMPLE_COUNT / 2 ? PERIOD_RESET_SCORE : 2;
      } else {
        score += Quantizers.toGreaterBit(interval, 6 * Math.abs(interval - lastInterval));
        score *= Quantizers.toGreaterBit(interval, 1.5f * period);
      }
      if (score < PERIOD_RESET_SCORE) {
        float change =
            limitReal(
                (float) millis / periodCount - period,
                3 * track.getReal(PERIOD_ERROR) + unitMillis);
        newPeriod = period + (isTooShort ? 0 : change * getGain(sampleCount + 1, MAX_SAMPLE_COUNT));
      } else {
        score = 0;
      }
    }
    track.setReal(LAST_INTERVAL, millis);
    track.updateMean(MEAN_INTERVAL, interval, getGain(sampleCount + 1, MAX_SAMPLE_COUNT / 2));
    track.updateMean(WHOLE_SECOND_SHARE, (millis % 1000 - 1) >>> 31, 0.25f);
    int counts = score << COUNT_BITS | Math.min(COUNT_MASK, stepCount - 1);
    track.setVariable(COUNTS, counts << COUNT_BITS | Math.min(MAX_SAMPLE_COUNT, sampleCount + 1));
    return newPeriod;
  }

  private void learnError(float error, int sampleCount) {
    // Jitter of more than a time unit leaves no phase to follow.
    int hasPhase = Quantizers.toGreaterBit(1.25f * unitMillis, track.getReal(PERIOD_ERROR));
    track.setReal(PHASE, hasPhase * limitReal(-0.6f * error, unitMillis / 3));
    track.updateMean(
        PERIOD_ERROR,
        limitReal(Math.abs(error), MAX_ERROR_MILLIS),
        getGain(sampleCount, MAX_SAMPLE_COUNT));
  }
}
