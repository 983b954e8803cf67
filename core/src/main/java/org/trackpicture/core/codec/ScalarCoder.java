package org.trackpicture.core.codec;

import static org.trackpicture.core.codec.Quantizers.MAX_LEARNED_CHANGE;
import static org.trackpicture.core.codec.Quantizers.getGain;
import static org.trackpicture.core.codec.Quantizers.limitReal;
import static org.trackpicture.core.codec.Quantizers.toGreaterBit;

import org.trackpicture.core.track.Domain;

/**
 * Codes the change of speed, course or altitude. A moving average and an alpha-beta filter follow
 * the value, and a {@link Regression} combines them.
 */
final class ScalarCoder {
  static final int VARIABLE_COUNT = 5;
  static final int MAX_REST_CLASS = 3;

  /** The change per time unit. */
  private static final int RATE = 0;

  /** The alpha-beta filter's value minus the last value. */
  private static final int TREND_OFFSET = 1;

  /** The moving average minus the last value; it predicts the return from a noisy sample. */
  private static final int MEAN_OFFSET = 2;

  private static final int LAST_CHANGE = 3;
  private static final int MEAN_ERROR = 4;

  /** Added to an interval when the rate is learned, so that noise does not dominate short ones. */
  private static final float RATE_DAMPING_MILLIS = 1800;

  // The gains of the filters, and the lengths of their means. The regression makes up for a factor
  // of 2 in any of them.
  private static final float ALPHA = 0.55f;
  private static final float MANOEUVRE_BETA = 0.5f;
  private static final int RATE_SAMPLE_COUNT = 4;
  private static final int MEAN_SAMPLE_COUNT = 3;
  private static final int ERROR_SAMPLE_COUNT = 8;

  // Changes as multiples of the noise.
  private static final float WEAK_TREND = 0.2f;
  private static final float CLEAR_TREND = 1.2f;
  private static final float MAX_NOISE = 2;
  private static final float MIN_JUMP = 2.7f;

  private static final float ROUNDING_NOISE = 0.4f;
  private static final int TREND_CLASS_COUNT = 3;
  private static final int MOTION_CLASS_COUNT = 4 * TREND_CLASS_COUNT;
  private static final int SHAPE_COUNT =
      MAX_REST_CLASS + Domain.values().length * TREND_CLASS_COUNT;
  private static final double[] INITIAL_WEIGHTS = {
    0.9, 0.2, 0.3, 0.05, 0.1, 0, 0.2, 0.5, 0.1, 0.1, 0.1, 0.1
  };

  /** What other fields say about the direction of the next change, of magnitude 1 or so. */
  float evidence;

  /** The {@link #relativeError} of another field, which is a sign of a manoeuvre. */
  float otherError;

  /** The magnitude of the last residual in units of its predicted scale. */
  float relativeError;

  private final TrackVariables track;
  private final int variables;
  private final float rateDamping;
  private final Regression regression;
  private final DistributionCoder coder;

  ScalarCoder(StreamState stream, int variables) {
    this.variables = variables;
    track = stream.variables;
    rateDamping = RATE_DAMPING_MILLIS / stream.precision.millisPerTimeUnit;
    regression =
        new Regression(stream, UpdateStep.CONTEXT_COUNT * MOTION_CLASS_COUNT, INITIAL_WEIGHTS);
    coder = new DistributionCoder(stream, 2 * SHAPE_COUNT);
  }

  /**
   * Codes {@code change}, which is a multiple of {@code step}.
   *
   * @param anchor the change with which the value comes to rest
   * @param deviation the stated standard deviation, or 0
   * @param restClass 0 for a moving object, and higher the more probably it is at rest
   */
  long codeChange(
      long change, long anchor, int step, float deviation, int restClass, UpdateStep update) {
    float meanError = getMeanError();
    float lastChange = track.getReal(variables + LAST_CHANGE);
    float trend = track.getReal(variables + RATE) * update.trendInterval();
    float noise = deviation + 0.1f * meanError + ROUNDING_NOISE;
    float lastNoise = limitReal(lastChange, 1.5f * noise);
    float lastTrend = (lastChange - lastNoise) * update.intervalRatio();
    float slope = Math.abs(trend);
    int trendClass =
        toGreaterBit(slope, WEAK_TREND * noise) + toGreaterBit(slope, CLEAR_TREND * noise);
    int motionClass =
        4 * trendClass
            + 2 * toGreaterBit(lastChange * trend, MAX_NOISE * noise * slope)
            + Math.min(1, restClass);
    regression.selectContext(update.context() * MOTION_CLASS_COUNT + motionClass);
    float mean =
        regression.predictMean(
            trend, getTrendOffset(), getMeanOffset(), lastNoise, lastTrend, evidence);
    float scale =
        regression.predictScale(
            deviation + 0.7f,
            meanError,
            Math.abs(lastNoise + lastTrend),
            slope,
            otherError * (meanError + ROUNDING_NOISE),
            Math.abs(getTrendOffset()));
    int shape =
        restClass > 0
            ? restClass - 1
            : MAX_REST_CLASS + TREND_CLASS_COUNT * update.domain() + trendClass;
    long result =
        coder.codeAnchoredChange(
            change, anchor, step, mean, scale, 2 * shape + update.lengthClass());
    float limitedChange = Quantizers.limitMagnitude(result, MAX_LEARNED_CHANGE);
    regression.learnError(limitedChange - mean, scale, step);
    float error =
        Math.min((int) (64 * Math.abs(limitedChange - mean)), 64 * MAX_LEARNED_CHANGE) / 64f;
    relativeError = limitReal(error / (scale + 0.3f), 4);
    track.updateMean(
        variables + MEAN_ERROR, error, getGain(update.sampleCount(), ERROR_SAMPLE_COUNT));
    updateFilters(limitedChange, trend, noise, update);
    return result;
  }

  /** Like {@link #getTrendOffset}, returns an estimate of the true value minus the last value. */
  float getMeanOffset() {
    return track.getReal(variables + MEAN_OFFSET);
  }

  float getTrendOffset() {
    return track.getReal(variables + TREND_OFFSET);
  }

  float getMeanError() {
    return track.getReal(variables + MEAN_ERROR);
  }

  private void updateFilters(float change, float trend, float noise, UpdateStep update) {
    int sampleCount = update.sampleCount();
    float residual = change - trend - getTrendOffset();
    float residualNoise = limitReal(residual, MAX_NOISE * noise);
    // What the noise cannot explain is the start or the end of a manoeuvre, which the rate follows
    // faster.
    float correction =
        residual * getGain(sampleCount, RATE_SAMPLE_COUNT)
            + (residual - residualNoise) * (sampleCount > 2 ? MANOEUVRE_BETA : 0);
    track.setReal(
        variables + RATE,
        trend / update.interval() + correction / (update.interval() + rateDamping));
    track.setReal(variables + TREND_OFFSET, limitReal((ALPHA - 1) * residual, MAX_NOISE * noise));
    track.setReal(variables + LAST_CHANGE, change);
    float meanOffset = getMeanOffset() - change;
    int isNoise = toGreaterBit(MIN_JUMP * noise + 1, Math.abs(meanOffset));
    track.setReal(
        variables + MEAN_OFFSET,
        isNoise * meanOffset * (1 - getGain(sampleCount + 1, MEAN_SAMPLE_COUNT)));
  }
}
